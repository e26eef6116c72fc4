"""A snapshot that was always whole at its site, and never deleted, reads back after a restore.

East is backed up with the snapshot `keep`. West salvages its copy of that, fills the holes, and copies it back to east.
Both collect, and east is restored. The control leaves out the copy back."""

import os

from chained_sites import chain
from passed_on_holes import cap, collect, restore
from salvaged import BLOCK, MIB, await_filling, write
from sites_by_hand import Sites, main
from verdict import need, until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    truth = bytearray(os.urandom(16 * MIB))
    chain(s, "east", "west")
    s.load("east", "shop", {"a": bytes(truth)})
    s.run("launch", "east:shop", "--disks-only")
    for at in range(0, len(truth), MIB):
        write(s, "east:shop", truth, at, BLOCK)
    s.run("snapshot", "east:shop@keep")
    write(s, "east:shop", bytearray(truth), 0, MIB)
    s.run("stop", "east:shop")
    s.run("site", "backup", "east", "backup.json")

    cap(s, "east", "west", "100kbit")
    s.run("copy", "east:shop@keep", "west", "--detach")
    need(lambda: s.run("salvage", "west:shop", "--force")["incomplete"], 30, "holes")
    cap(s, "east", "west", "off")
    await_filling(s, "west:shop")
    if not control:
        s.run("copy", "west:shop@keep", "east")
    for site in "east", "west":
        collect(s, site)
    restore(s, "east", "backup.json")
    if not (images := until(lambda: s.export("east:shop@keep"), 60, 1)):
        return False, f"nothing was deleted at either site, but {s.status('east')['problems']}"
    return images["a"] == truth, "the snapshot was exported"


main(trial)
