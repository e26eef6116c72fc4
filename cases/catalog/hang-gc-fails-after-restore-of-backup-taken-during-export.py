"""`gc` works after a restore once all that `status` names is removed, also if an export ran during the backup.

In the control the backup is taken after the export."""

import os
import signal
import subprocess

from partitioned_sites import ALL, jobs_end
from sites_by_hand import main
from verdict import need, until


def trial(s, control):
    s.site("east", {"e1": ALL})
    s.load("east", "shop", {"a": os.urandom(128 << 20)}, "monday")
    s.load("east", "shop", {"a": os.urandom(1 << 20)}, "tuesday", "--update", "--discard")
    out = s.home / "out"
    client = subprocess.Popen([s.program, "export", "east:shop@monday", out], env=s.env)
    try:
        if control:
            client.wait(90)
        else:
            need(lambda: list(out.glob("a/.partial-*")), 30, "the export", 0.002)
            client.send_signal(signal.SIGSTOP)  # It stands for a long export.
        s.run("site", "backup", "east", "backup.json")
        client.send_signal(signal.SIGCONT)
        need(lambda: client.wait(90) == 0, 0, "the export's end")
    finally:
        client.kill()
    s.run("rm", "east:shop@monday", "--yes")
    for _ in range(3):
        s.run("gc", "east")

    s.stop("e1")
    s.restore("e1", s.home / "backup.json")
    s.start("e1")
    jobs_end(s, "east")
    need(lambda: s.status("east")["damaged"] == ["default/shop@monday"], 60, "the survey")
    s.run("rm", "east:shop@monday", "--yes")
    s.settle("east")
    if until(lambda: s.run("gc", "east"), 15, 1):
        return True, "gc works"
    failure, status = s.attempt("gc", "east")[1], s.status("east")
    return False, f"gc: {failure}; {status['state']}, {status['problems']}, {status['damaged']}"


main(trial)
