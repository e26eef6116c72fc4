# Expected to fail: see the README's known issues.
"""After a catalog restore, nothing is swept that a salvaged flock at the other site has yet to fetch.

East loses its catalog, but no chunk, while a moved flock arrives at west. West salvages the flock during
that outage. East is restored from a backup, and runs the `gc` that ends a restore while west is filling
its holes over a capped link. The control leaves out the salvage."""

import os

from nbd import NbdError
from salvaged import BLOCK, MIB, connect, write
from sites_by_hand import main
from verdict import need, until

SIZE = 16 * MIB


def is_whole(s):
    shown = s.run("show", "west:shop")
    return not shown["missing_bytes"] and not shown["depends_on_source"]


def trial(s, control):
    truth = bytearray(os.urandom(SIZE))
    s.found_pair()
    s.load("east", "shop", {"a": truth})
    s.run("link", "cap", "east", "west", "500kbit")
    s.run("site", "backup", "east", "backup.json")
    s.run("launch", "east:shop", "--disks-only")
    write(s, "east:shop", truth, 0, SIZE)
    s.run("move", "east:shop", "west")
    write(s, "west:shop", truth, 5 * MIB, BLOCK)

    s.stop("e1")
    if not control:
        need(lambda: s.run("salvage", "west:shop")["incomplete"], 0, "holes")
    s.restore("e1", "backup.json")
    s.start("e1")
    need(lambda: s.status("east"), 60, "east to start")
    until(lambda: all(job["ended"] for job in s.run("job", "ls", "east")["jobs"]), 15)
    reports = [s.attempt("gc", "east") for _ in range(3)]
    freed = [report["bytes_freed"] for has_run, report in reports if has_run]

    s.run("link", "cap", "east", "west", "off")
    until(lambda: is_whole(s), 30, 0.5)
    left = s.run("show", "west:shop")["missing_bytes"]
    try:
        with connect(s, "west:shop") as disk:
            got = b"".join(disk.read(at, MIB) for at in range(0, SIZE, MIB))
    except NbdError as error:
        return False, f"east freed {freed} bytes, and {left} are missing for good: {error}"
    return got == truth, f"all of it arrived; the disk reads right: {got == truth}"


main(trial)
