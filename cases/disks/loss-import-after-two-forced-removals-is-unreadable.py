"""Once two owners have been removed by force, the site assumes a loss, so a later import that succeeds reads back."""

import os
import time

from sites_by_hand import main
from verdict import until


def trial(
    s, control
):  # The control runs `verify`, which tells the site of the loss, before the second import.
    s.found("east", "c", "catalog,link")
    for n in range(1, 7):
        s.join("east", f"s{n}", "storage", more=["--rack", f"r{n % 3}"])
    s.settle("east")
    s.load("east", "other", {"vm": os.urandom(4 << 20)})  # So that no node is empty.
    s.settle("east")
    image = os.urandom(16 << 20)
    s.stop(
        "s3"
    )  # So some chunks have two copies. The two nodes that keep some of those are then lost.
    s.load("east", "first", {"vm": image})
    time.sleep(3)
    packs = {
        name: b"".join(p.read_bytes() for p in (s.home / name).glob("data/store/packs/*"))
        for name in s.nodes
    }
    holders = (
        [name for name in packs if image[at + 100 : at + 132] in packs[name]]
        for at in range(0, len(image), 1 << 16)
    )
    lost = next(names for names in holders if len(names) == 2)
    s.stop(*lost)
    s.start("s3")
    for name in lost:
        s.run("node", "remove", "east", name, "--force")
        time.sleep(2)
    until(lambda: not s.status("east")["rebalancing"], 60)
    time.sleep(8)
    status = s.status("east")
    if control:
        s.attempt("verify", "east:first@one")
    s.load("east", "second", {"vm": image})
    ok, out = True, None
    try:
        ok = s.export("east:second@one") == {"vm": image}
    except Exception as error:
        ok, out = False, error
    return ok, (
        f"after the removals: healthy {status['healthy']}, {status['state']}, damaged {status['damaged']}; "
        f"a new import succeeded, and its export: {'is right' if ok else out}"
    )


main(trial)
