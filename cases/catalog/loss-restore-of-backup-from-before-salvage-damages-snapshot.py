"""Data that was arriving in a backup goes on arriving after its restore, also if it had been salvaged in between.

West is backed up while its snapshot `keep` waits for east, which is down. West salvages it, collects, and is restored.
No hole has filled and nothing is deleted. Then east returns with all its data. The control leaves out the salvage."""

import os

from chained_sites import chain
from passed_on_holes import cap, collect, restore
from salvaged import BLOCK, MIB, connect, write
from sites_by_hand import Sites, main
from verdict import need, until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def is_listed() -> bool:
        return any(it["name"] == "keep" for it in s.run("show", "west:shop")["arriving"])

    truth = bytearray(os.urandom(16 * MIB))
    chain(s, "east", "west")
    s.load("east", "shop", {"a": bytes(truth)})
    s.run("launch", "east:shop", "--disks-only")
    cap(s, "east", "west", "100kbit")
    s.run("move", "east:shop", "west")
    for at in range(0, len(truth), MIB):
        with connect(s, "west:shop") as disk:
            disk.read(at, BLOCK)
        write(s, "west:shop", truth, at, BLOCK)
    s.stop("east1")
    s.attempt("snapshot", "west:shop@keep", timeout=8)
    need(is_listed, 60, "the cut")
    s.run("site", "backup", "west", "backup.json")
    if not control:
        need(lambda: s.run("salvage", "west:shop", "--force")["incomplete"], 30, "holes")
    collect(s, "west")
    restore(s, "west", "backup.json")
    s.start("east1")
    cap(s, "east", "west", "off")
    if not (images := until(lambda: s.export("west:shop@keep", timeout=20), 60, 1)):
        return False, f"nothing was deleted at either site, but {s.status('west')['problems']}"
    return images["a"] == truth, "the snapshot was exported"


main(trial)
