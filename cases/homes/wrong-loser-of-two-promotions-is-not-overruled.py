"""`restore --before` does not take what the loser of two promotions wrote.

East is lost. West and north cannot reach each other, and each promotes its copy. One is fenced when they meet, and the
flock later moves there. In the control north hears of west's promotion before it makes its own."""

import time
from datetime import UTC, datetime

from chained_sites import mesh, spread
from partitioned_sites import PartitionedSites, get, main, put
from verdict import need

BOTH = "west", "north"


def trial(s: PartitionedSites, control: bool) -> tuple[bool, str]:
    def fenced() -> list[str]:
        return [it for it in BOTH if s.run("show", f"{it}:shop")["state"] == "copy"]

    mesh(s, "east", *BOTH)
    spread(s, "east", *BOTH)
    s.stop("east1")
    for site in BOTH:
        s.run("site", "unpair", site, "east", "--force")
    if control:
        s.run("promote", "west:shop", "--force")
        need(lambda: s.run("show", "north:shop")["home"] == "west", 60, "north to hear")
    s.cut(["west1"], ["north1"])
    for site in BOTH[control:]:
        s.run("promote", f"{site}:shop", "--force")
    for site in BOTH:
        s.run("launch", f"{site}:shop", "--disks-only")
        put(s, f"{site}:shop", f"written at {site}")
        s.run("snapshot", f"{site}:shop@of-{site}")
    s.heal()
    (loser,) = need(fenced, 90, "one to give way")
    (home,) = set(BOTH) - {loser}
    time.sleep(2)
    moment = datetime.now(UTC).isoformat()
    put(s, f"{home}:shop", "mistake")
    s.run("job", "wait", need(lambda: s.run("move", f"{home}:shop", loser), 60, "the move")["job"])
    s.run("stop", f"{loser}:shop")
    is_done, reply = s.attempt("restore", f"{loser}:shop", "--before", moment)
    if not is_done:
        return True, f"the restore was refused: {reply}"
    s.run("launch", f"{loser}:shop", "--disks-only")
    text = get(s, f"{loser}:shop")
    return text != f"written at {loser}", f"{loser} had been fenced; it reads {text!r}: {reply}"


main(trial)
