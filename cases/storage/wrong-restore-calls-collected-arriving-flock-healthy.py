"""After a restore `status` names what was collected since the backup, also in a flock that was arriving at the backup.

In the control the backup is taken once the flock has arrived."""

import os
import time

from partitioned_sites import connect, jobs_end
from sites_by_hand import main
from verdict import need, until


def run_and_write(s):
    s.run("launch", "west:shop", "--disks-only")
    disk = connect(s, "west:shop")
    disk.write(0, os.urandom(1 << 20))
    disk.flush()
    disk.close()
    s.run("stop", "west:shop")


def trial(s, control):
    s.found_pair()
    s.load("east", "shop", {"a": os.urandom(16 << 20)})
    s.run("link", "cap", "east", "west", "16mbit")
    job = s.run("move", "east:shop", "west", "--disks-only")["job"]
    run_and_write(s)
    if control:
        s.run("job", "wait", job)
    s.run("site", "backup", "west", "backup.json")
    need(lambda: s.run("show", "west:shop")["depends_on_source"] != control, 0, "a slow arrival")
    s.run("job", "wait", job)
    run_and_write(s)
    for _ in range(3):
        s.run("gc", "west")

    s.stop("w1")
    s.restore("w1", s.home / "backup.json")
    s.start("w1")
    jobs_end(s, "west")
    time.sleep(3)
    until(lambda: s.status("west")["damaged"], 20)
    status = s.status("west")
    is_whole, verified = s.attempt("verify", "west:shop")
    saw = f"healthy: {status['healthy']}, damaged: {status['damaged']}; then verify: {verified}"
    return is_whole or bool(status["damaged"]), saw


main(trial)
