"""What an arriving flock's source has lost crosses once, although two other paired sites have it.

In the control the flock has arrived before it loses the same chunks, so that a survey mends it."""

import os
import re
import subprocess

from lose_chunks import lose_blocks
from partitioned_sites import ALL, main
from verdict import need, shell

MIB = 1 << 20
LENDERS = {"north": "n1", "south": "s1"}


def trial(s, control):
    image = os.urandom(16 * MIB)
    s.found_pair()
    s.load("east", "shop", {"a": image})
    shell(
        "nft", "add table ip count; add chain ip count out { type filter hook output priority 0; }"
    )
    for site, node in LENDERS.items():
        s.site(site, {node: ALL})
        s.run("site", "pair", "west", site)
        s.load(site, "twin", {"a": image})
        shell("nft", f"add rule ip count out ip saddr {s.ip(node)} th sport {s.port + 2} counter")
    s.run("link", "cap", "east", "west", "16mbit")
    if control:
        move = s.run("move", "east:shop", "west", "--disks-only")
        s.run("job", "wait", move["job"])
    lose_blocks(s, ["e1", "w1"], image[12 * MIB :])
    if not control:
        move = s.run("move", "east:shop", "west", "--disks-only")
    need(lambda: s.run("job", "show", move["job"])["state"] == "done", 90, "the move")
    need(lambda: s.run("verify", "west:shop"), 90, "the mending", 1)
    rules = subprocess.check_output(["nft", "list table ip count"], text=True)
    sent = [round(int(count) / MIB, 1) for count in re.findall(r"bytes (\d+)", rules)]
    need(lambda: sum(sent) >= 3, 0, f"the counters to see the chunks: {sent}")
    return sum(sent) < 5, f"for 4 MiB that were lost, north and south sent {sent} MiB"


main(trial)
