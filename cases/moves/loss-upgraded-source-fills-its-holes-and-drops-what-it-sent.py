"""A flock that 0.8.0 salvaged twice gets all its data, if the operator keeps every snapshot.

It moves from east to west and on to north, and is salvaged at each. West hears of north's salvage. All sites
are upgraded, with north's outage the longest. Meanwhile west fills the holes of the snapshot that it sent, and
collects. Nobody deletes or unpairs anything. In the control the upgrade comes first."""

import os

from chained_sites import mesh
from nbd import NbdError
from partitioned_sites import jobs_end
from salvaged import BLOCK, MIB, connect, write
from sites_by_hand import Sites
from stored_sites import Facts, main
from verdict import need, until

SIZE = 12 * MIB


def missing(s: Sites, flock: str) -> int:
    shown = s.run("show", flock)
    return max(state["missing_bytes"] for state in [shown, *shown["snapshots"]])


def start(s: Sites, site: str) -> None:
    s.start(f"{site}1")
    need(lambda: s.status(site), 60, f"{site} to start")


def move_and_salvage(s: Sites, source: str, target: str) -> str:
    s.run("link", "cap", source, target, "100kbit")
    job = s.run("move", f"{source}:shop", target)["job"]
    with connect(s, f"{target}:shop") as disk:
        disk.read(0, BLOCK)
    s.stop(f"{source}1")
    need(lambda: s.run("salvage", f"{target}:shop", "--force")["incomplete"], 30, "holes")
    return job


def before(s: Sites) -> Facts:
    truth = bytearray(os.urandom(SIZE))
    mesh(s, "east", "west", "north")
    s.load("east", "shop", {"a": bytes(truth)})
    s.run("launch", "east:shop", "--disks-only")
    move_and_salvage(s, "east", "west")
    for at in range(0, SIZE, MIB // 8):
        write(s, "west:shop", truth, at, BLOCK + 512)
    job = move_and_salvage(s, "west", "north")
    start(s, "west")
    need(lambda: s.run("job", "show", job)["ended"], 60, "west to hear of the salvage")

    return {"truth": truth}


def after(s: Sites, facts: Facts) -> tuple[bool, str]:
    truth = facts["truth"]
    start(s, "east")
    start(s, "west")
    s.run("link", "cap", "east", "west", "off")
    need(lambda: not missing(s, "west:shop"), 90, "west to fill its holes")
    jobs_end(s, "west")
    for _ in range(3):
        s.run("gc", "west")
    start(s, "north")
    s.run("link", "cap", "north", "west", "off")

    until(lambda: not missing(s, "north:shop"), 40, 0.5)
    left = missing(s, "north:shop")
    for site in "east", "west":
        need(lambda site=site: s.run("verify", f"{site}:shop")["ok"], 0, f"{site} to be whole")
    try:
        with connect(s, "north:shop") as disk:
            is_right = b"".join(disk.read(at, MIB) for at in range(0, SIZE, MIB)) == truth
    except NbdError as error:
        return False, f"{left} bytes stay missing though both sources are back and whole: {error}"
    return is_right, f"all holes were filled; the disk reads right: {is_right}"


main(before, after)
