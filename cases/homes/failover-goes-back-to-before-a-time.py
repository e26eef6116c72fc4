"""`site failover --before` runs each flock on its last snapshot from before then, and takes none that has no such snapshot.

Its dry run says the same. East is up, so it is fenced, and keeps what was written since."""

import time
from datetime import UTC, datetime

from failed_over import FAILOVER, copied, run_plan, served
from partitioned_sites import get, jobs_end, put, text_of
from sites_by_hand import Sites, main
from verdict import need


def trial(s: Sites, _: bool) -> tuple[bool, str]:
    def save(text: str) -> None:
        put(s, "east:shop", text)
        s.run("snapshot", f"east:shop@{text}")
        s.run("copy", f"east:shop@{text}", "west")

    s.found_pair()
    copied(s, "shop")
    save("sound")
    time.sleep(1)
    command = *FAILOVER, "--even-if-up", "--before", datetime.now(UTC).isoformat()
    time.sleep(1)
    save("attacked")
    copied(s, "newer")
    put(s, "east:shop", "last")
    jobs_end(s, "east")

    is_ready, said = s.attempt(*command, "--dry-run")
    if is_ready or "newer has no snapshot from before" not in str(said):
        return False, f"the dry run said: {said}"
    (foreseen,) = s.run(*command, "--dry-run", "--match", "shop")["flocks"]
    if "sound" not in foreseen["note"] or foreseen["age_s"] < 2:
        return False, f"the dry run has {foreseen}"

    report = run_plan(s, *command)
    rows = {it["flock"]: (it["state"], it.get("snapshot")) for it in report["flocks"]}
    if rows != {"shop": ("done", "sound"), "newer": ("failed", None)}:
        return False, f"the failover did: {report['flocks']}"
    need(lambda: s.run("show", "east:shop")["state"] == "copy", 60, "the fence")
    names = [it["name"] for it in s.run("show", "east:shop")["snapshots"]]
    kept = [text_of(s.export(f"east:shop@{it}")["vm"]) for it in names if it.startswith("fenced")]
    saw = get(s, "west:shop"), text_of(s.export("west:shop@attacked")["vm"]), kept
    is_right = saw == ("sound", "attacked", ["last"]) and bool(served(s, "east:newer"))
    return is_right, f"west runs on, west keeps and east keeps: {saw}"


main(trial)
