"""A copy that `job cancel` ended as done frees its data, also if its destination is then restored from a backup. Needs root."""

import os
import time

from partitioned_sites import main
from verdict import need, until


def trial(s, control):  # The control leaves the cancel out.
    def is_freed():
        nonlocal freed
        freed += s.run("gc", "east")["bytes_freed"]
        return freed > 7 << 20

    s.found_pair()
    s.load("east", "shop", {"a": os.urandom(8 << 20)})
    s.run("site", "backup", "west", s.home / "backup")
    s.run("job", "limits", "west", "--copies", 0)
    job = s.run("copy", "east:shop@one", "west", "--detach")["job"]
    need(lambda: s.run("job", "ls", "east")["jobs"][0]["offered"], 60, "the offer")
    s.drop([f"meta skgid {s.group('e1')} ip daddr {s.ip('w1')}"])
    need(lambda: s.run("job", "ls", "east")["jobs"][0]["stalled"], 60, "the stall")
    s.run("job", "limits", "west", "--copies", 1)
    need(lambda: s.run("job", "show", job)["state"] == "done", 60, "the copy")
    if not control:
        s.attempt("job", "cancel", job)
    s.stop("w1")
    s.restore("w1", s.home / "backup")
    s.start("w1")
    s.heal()
    need(lambda: s.status("west"), 60, "the restore")
    time.sleep(15)
    again, freed = s.attempt("job", "cancel", job), 0
    s.run("rm", "east:shop", "--yes")
    is_right = until(is_freed, 60, 2)
    return bool(is_right), (
        f"east's jobs: {[job['state'] for job in s.run('job', 'ls', 'east')['jobs']]}; "
        f"another cancel: {again[0] or again[1]}; freed after rm: {freed}; healthy: {s.status('east')['healthy']}"
    )


main(trial)
