"""Has site east give up a node, without waiting ten minutes. Needs cc."""

import time

from bad_sectors import places_of, rot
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
