"""Corrupts every copy of a chunk in a `dev` cluster, and waits for the site to mend it."""

import os
import time
from pathlib import Path

from cluster import cluster
from two_sites import make
from verdict import CONTROL, need, report


def lose_in(data: Path, needle: bytes) -> int:
    """Zeroes these incompressible bytes in each of a node's packs that has them, and counts the places."""
    places = 0
    for pack in (data / "store/packs").iterdir():
        if (at := pack.read_bytes().find(needle)) >= 0:
            with open(pack, "r+b") as file:
                file.seek(at)
                file.write(bytes(len(needle)))
            places += 1
    return places


def lose(c, site: str, needle: bytes) -> int:
    """As `lose_in`, on every storage node of the site."""
    return sum(lose_in(Path(node["data_dir"]), needle) for node in c.nodes(site, "storage"))


def lose_by_hand(s, needle: bytes) -> None:
    """As `lose`, in sites that were made by hand."""
    for pack in s.home.glob("*/data/store/packs/*"):
        at, content = -1, pack.read_bytes()
        with open(pack, "r+b") as file:
            while (at := content.find(needle, at + 1)) >= 0:
                os.pwrite(file.fileno(), bytes(len(needle)), at)


def lose_unnoticed(c, kill_owner: bool) -> bytes:
    """Makes east:shop, whose block 17 only west still has. Returns its image."""
    image = make(c, mib=1)["a"]["d"].read_bytes()
    c.run("copy", "east:shop@base", "west")
    need(lambda: c.run("status", "east")["healthy"], 30, "three copies")
    need(lambda: lose(c, "east", image[70000:70100]) == 3, 20, "their loss")
    if kill_owner:
        c.kill(min(c.nodes("east", "storage"), key=lambda node: len(node["roles"])))
    return image


def launch_over_unnoticed_loss(c, kill_owner: bool) -> bytes:
    image = lose_unnoticed(c, kill_owner)
    need(lambda: c.works("launch", "east:shop", "--disks-only"), 60, "the launch")
    return image


def damaged_after(c, site: str, seconds: float) -> list[str]:
    """What `status` lists as damaged once it is healthy, or the time is up."""
    end = time.monotonic() + seconds
    while not (status := c.run("status", site))["healthy"] and time.monotonic() < end:
        time.sleep(1)
    return status["damaged"]


def main(test) -> None:
    """Runs test(cluster, control), which returns the exit status and the last line."""

    def on_a_cluster():
        with cluster("--nodes", 3, "--hosts", 1, "--link-nodes", 1, "--rtt", "5ms") as running:
            return test(running, CONTROL)

    report(on_a_cluster)


def lose_blocks(s, nodes: list[str], blocks: bytes) -> None:
    """Spoils each of these incompressible blocks on those of the nodes that have it."""
    for node in nodes:
        for pack in s.home.glob(f"{node}/data/store/packs/*"):
            content = pack.read_bytes()
            with open(pack, "r+b") as file:
                for offset in range(0, len(blocks), 4096):
                    if (at := content.find(blocks[offset + 100 : offset + 164])) >= 0:
                        file.seek(at)
                        file.write(bytes(64))
