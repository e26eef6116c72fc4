"""A restore loses the usage since its backup, and makes none up.

The flock is stopped just after the backup. In the control it is stopped just before."""

import time

from partitioned_sites import jobs_end
from sites_by_hand import Sites, main
from verdict import need

IDLE_S = 40


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.site("east", {"e1": "catalog,link,storage,host"})
    s.load("east", "shop", {"vm": b"x" * 4096})
    launched = time.monotonic()
    s.run("launch", "east:shop", "--disks-only")
    steps = [("site", "backup", "east", "backup.json"), ("stop", "east:shop")]
    for step in reversed(steps) if control else steps:
        s.run(*step)
    ran_s = time.monotonic() - launched
    time.sleep(IDLE_S)

    s.stop("e1")
    s.restore("e1", s.home / "backup.json")
    s.start("e1")
    need(lambda: s.run("ls", "east"), 60, "the restored catalog")
    jobs_end(s, "east", 90)
    billed_s = sum(it["cpu_hours"] for it in s.run("usage", "east")["projects"]) * 3600
    return (
        billed_s < ran_s + IDLE_S / 2,
        f"one CPU ran for {ran_s:.1f} s; usage has {billed_s:.1f} s",
    )


main(trial)
