"""Moves go on when one of three link nodes at the destination is cut off from its own site but still hears the other site."""

import time

import own_firewall
from cluster import cluster, noise
from verdict import CONTROL, enter_namespace, report

# With --control: The node is cut off from both sites.
FLOCKS, PATIENCE = [f"f{n}" for n in range(12)], 90


def main():
    with cluster("--nodes", 5, "--hosts", 1) as c:
        victim = c.nodes("west", "link")[-1]  # It does not vote.
        own_firewall.mark(c, victim)
        for name in FLOCKS:
            c.load("east", name, {"v": {"a": noise(c.scratch / "a.raw", 1)}}, "s")
            c.run("launch", f"east:{name}", "--disks-only")
        own_firewall.cut_from_its_site(c, victim, wan_too=CONTROL)
        time.sleep(8)
        if any(n["up"] for n in c.run("status", "west")["nodes"] if n["name"] == victim["name"]):
            return 2, "west has not noticed that the node is gone"
        import concurrent.futures

        with concurrent.futures.ThreadPoolExecutor(len(FLOCKS)) as pool:
            list(pool.map(lambda name: c.run("move", f"east:{name}", "west", "--detach"), FLOCKS))
        end = time.time() + PATIENCE
        while (
            left := [j for j in c.run("job", "ls", "east")["jobs"] if j["state"] != "done"]
        ) and time.time() < end:
            time.sleep(2)
        own_firewall.heal()
        if not left:
            return 0, f"all {len(FLOCKS)} moves ended with {victim['name']} cut off"
        return (
            1,
            f"{len(left)} of {len(FLOCKS)} moves of 1 MiB had not ended after {PATIENCE} s with only {victim['name']} cut off: {left[0]['state']}, {left[0]['error']}",
        )


enter_namespace()
report(main)
