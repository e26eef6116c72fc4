# Expected to fail
"""After a restore `status` names an arriving flock whose data both sites have collected since the backup.

In the control the backup is taken once the flock has arrived."""

import os

from partitioned_sites import connect
from sites_by_hand import main
from verdict import need, until


def trial(s, control):
    s.found_pair()
    s.load("east", "shop", {"a": os.urandom(16 << 20)})
    s.run("link", "cap", "east", "west", "16mbit")
    move = s.run("move", "east:shop", "west", "--disks-only")
    if control:
        s.run("job", "wait", move["job"])
    s.run("site", "backup", "west", "backup.json")
    need(lambda: s.run("show", "west:shop")["depends_on_source"] != control, 0, "a slow arrival")
    s.run("job", "wait", move["job"])
    s.run("launch", "west:shop", "--disks-only")
    disk = connect(s, "west:shop")
    disk.write(8 << 20, os.urandom(8 << 20))
    disk.flush()
    disk.close()
    s.run("stop", "west:shop")
    s.run("rm", "east:shop", "--yes")
    s.run("rm", f"west:shop@{move['snapshot']}", "--yes")
    for site in ("east", "west") * 3:
        s.run("gc", site)

    s.stop("w1")
    s.restore("w1", s.home / "backup.json")
    s.start("w1")
    until(lambda: s.status("west")["damaged"], 40)
    s.attempt("gc", "west")
    is_whole, verified = s.attempt("verify", "west:shop")
    status = s.status("west")
    saw = (
        f"{status['state']}, damaged: {status['damaged']}, {status['problems']}; verify: {verified}"
    )
    return is_whole or bool(status["damaged"]), saw


main(trial)
