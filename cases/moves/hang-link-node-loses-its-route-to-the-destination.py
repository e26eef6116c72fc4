"""Moves go on when one of the source's three link nodes cannot reach the other site."""

import time

import own_firewall
from cluster import cluster
from two_sites import jobs, make
from verdict import CONTROL, enter_namespace, report

FLOCKS, PATIENCE_S = 16, 60


def main():
    with cluster("--nodes", 6, "--hosts", 1, "--link", "200mbit") as c:
        victim = c.nodes("east", "link")[-1]  # It does not vote.
        own_firewall.mark(c, victim)
        for n in range(FLOCKS):
            make(c, f"f{n}", 1)
        if CONTROL:
            c.kill(c.nodes(victim["site"], "link")[-1])  # Marking it gave it a new process.
        else:
            own_firewall.cut_from_other_site(c, victim, "west")
        time.sleep(8)
        for n in range(FLOCKS):
            c.run("move", f"east:f{n}", "west", "--disks-only", "--detach")
        deadline = time.time() + PATIENCE_S
        while (
            stuck := [j for j in jobs(c, "east") if j["state"] != "done"]
        ) and time.time() < deadline:
            time.sleep(1)
        healthy = c.run("status", "east")["healthy"]
        return int(bool(stuck)), (
            f"with {victim['name']} {'dead' if CONTROL else 'cut off from west only'}, {len(stuck)} of {FLOCKS} moves had not "
            f"ended in {PATIENCE_S} s; east is {'' if healthy else 'not '}healthy"
            + "".join(
                f"; their runners are {sorted({j['runner'] for j in stuck})}: {j['error']}"
                for j in stuck[:1]
            )
        )


enter_namespace()
report(main)
