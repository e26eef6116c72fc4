"""West goes back to a backup of `shop`'s arrival from east, after both have collected that state."""

import os

from partitioned_sites import connect
from verdict import need


def move_collect_and_restore(s, control: bool) -> None:
    """In the control the backup is taken once the flock has arrived."""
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
