"""After a catalog restore, a disk whose journal had been deleted goes back to a state that it had and can be
launched, also if a node that was down returns with a stray copy that names collected chunks.

With --control that node returns without the stray copy."""

import os
import time

from cluster import uris
from nbd import Disk
from sites_by_hand import Sites, main
from verdict import need, until

MIB = 1 << 20
STORES = [f"s{number}" for number in range(5)]


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    def with_segments() -> list[str]:
        return [it for it in STORES if any((sites.home / it).rglob("*.segment"))]

    sites.site("east", {"link": "catalog,link", **dict.fromkeys(STORES, "storage"), "h": "host"})
    states = [os.urandom(8 * MIB)]
    sites.load("east", "shop", {"a": states[0]})
    disk = Disk(*uris(sites.run("launch", "east:shop", "--disks-only")).values())
    for _ in range(4):
        states.append(os.urandom(2 * MIB) + states[0][2 * MIB :])
        disk.write(0, states[-1][: 2 * MIB])
        disk.flush()
        time.sleep(0.3)
    sites.run("site", "backup", "east", "backup")

    absent = with_segments()[0]
    sites.stop(absent)
    disk.write(0, os.urandom(2 * MIB))
    disk.close()
    need(lambda: sites.run("stop", "east:shop"), 60, "the stop")
    for _ in range(4):
        need(lambda: sites.run("gc", "east"), 60, "a cycle")
    for segment in (sites.home / absent).rglob("*.segment") if control else ():
        segment.unlink()

    restored = next(it for it in STORES if it != absent)
    sites.stop("link", restored)
    sites.restore(restored, sites.home / "backup")
    sites.start(restored)
    sites.start(absent)
    until(lambda: len(with_segments()) >= 3, 20)
    sites.start("link")

    if not until(lambda: sites.run("launch", "east:shop", "--disks-only"), 40, pause=2):
        return False, f"{sites.attempt('launch', 'east:shop', '--disks-only')[1]}"
    image = sites.export("east:shop")["a"]
    # A write is journalled a MiB at a time.
    parts = (slice(at, at + MIB) for at in range(0, 8 * MIB, MIB))
    is_known = all(any(image[part] == state[part] for state in states) for part in parts)
    return is_known, f"the flock runs again, with bytes that it had: {is_known}"


main(trial)
