"""Has site east give up a node, without waiting ten minutes. Needs cc."""

import os
import time

from bad_sectors import places_of, rot
from cluster import uris
from nbd import Disk
from stepped_clock import Clock
from verdict import need


def give_up(s, dead: str, planner: str) -> None:
    """Kills a node, steps the planner's clock, and waits for repair."""

    def is_given_up():
        return not {it["name"]: it["partitions"] for it in s.status("east")["nodes"]}[dead]

    def is_calm():
        status = s.status("east")
        return not status["rebalancing"] and "catching up" not in str(status["problems"])

    clock = Clock(s.home / planner)
    s.stop(planner), s.start(planner, env=clock.env)
    time.sleep(3)
    s.stop(dead)
    time.sleep(6)
    clock.set(0, 610)
    for state in ("on", "off"):  # Wakes the planner.
        s.run("node", "maintenance", "east", planner, state)
    need(is_given_up, 60, "the node to be given up")
    s.stop(planner), s.start(planner)
    time.sleep(3)
    need(is_calm, 90, "repair")


def give_up_last_copy(s, stores: list[str], needle: bytes) -> str:
    """Leaves the only good copy of these bytes on a node that is given up, and names that."""
    *others, keeper = (name for name in stores if places_of(s, [name], needle))
    s.stop(keeper)
    rot(s, others, needle)
    give_up(s, keeper, stores[0])
    return keeper


def write_over_last_copy(s, stores: list[str], images: dict[str, bytearray]) -> str:
    """Writes a sector to each disk of east:f and to its image. That of VM a is in a block whose only
    good copy is on a node that is given up. Names that node."""
    at = 1 << 20
    need(lambda: s.run("verify", "east:f@one")["copies_min"] == 3, 30, "three copies")
    keeper = give_up_last_copy(s, stores, images["a"][at + 100 : at + 200])
    found = need(lambda: uris(s.run("launch", "east:f", "--disks-only")), 60, "the launch")
    for (vm, _), uri in found.items():
        disk = Disk(uri, timeout=60)
        images[vm][at : at + 512] = sector = os.urandom(512)
        disk.write(at, sector), disk.flush(), disk.close()
    return keeper
