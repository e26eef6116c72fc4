"""Guests' reads and new moves go on when one of the destination's three link nodes cannot reach the other site."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

import own_firewall
from cluster import cluster
from nbd import Disk
from two_sites import jobs, make, uri
from verdict import (
    CONTROL,
    enter_namespace,
    report,
)

MIB, PATIENCE_S = 1 << 20, 60


def main():
    with cluster("--nodes", 6, "--hosts", 1, "--link", "200mbit") as c:
        victim = c.nodes("west", "link")[-1]  # It does not vote.
        own_firewall.mark(c, victim)
        data = make(c, mib=96)["a"]["d"].read_bytes()
        for n in range(6):
            make(c, f"small{n}", 4)
            c.run("launch", f"east:small{n}", "--disks-only")
            Disk(uri(c, f"east:small{n}")).read(random.randrange(4) * MIB, 65536)
        c.run("link", "cap", "east", "west", "2mbit")  # Stands in for a large flock.
        c.run("move", "east:shop", "west", "--disks-only")
        address = uri(c, "west:shop")
        if CONTROL:
            c.kill(c.nodes(victim["site"], "link")[-1])  # Marking it gave it a new process.
        else:
            own_firewall.cut_from_other_site(c, victim, "east")
        time.sleep(8)
        moves = [
            c.run("move", f"east:small{n}", "west", "--force", "--detach")["job"] for n in range(6)
        ]

        def is_answered(at):
            try:
                return Disk(address, PATIENCE_S).read(at, 4096) == data[at : at + 4096]
            except TimeoutError:
                return False

        places = range(len(data) - 4096, 32 * MIB, -4 * MIB)
        with ThreadPoolExecutor(len(places)) as pool:
            reads = [pool.submit(is_answered, at) for at in places]
            time.sleep(3)
            c.run("link", "cap", "east", "west", "12mbit")
            deadline = time.time() + PATIENCE_S
            while (
                stuck := [j for j in jobs(c, "east") if j["job"] in moves and not j["launched"]]
            ) and time.time() < deadline:
                time.sleep(1)
            hung = sum(not read.result() for read in reads)
        healthy = c.run("status", "west")["healthy"]
        return int(bool(hung or stuck)), (
            f"with {victim['name']} {'dead' if CONTROL else 'cut off from east only'}, {hung} of {len(reads)} reads had no answer "
            f"in {PATIENCE_S} s and {len(stuck)} of 6 moves had not launched; west is {'' if healthy else 'not '}healthy"
            + "".join(f"; {j['error']}" for j in stuck[:1])
        )


enter_namespace()
report(main)
