"""A moved flock's reads and data keep coming when one of three link nodes at the source is cut off from its own site."""

import time

import nbd
import own_firewall
from cluster import cluster, noise, uris
from verdict import CONTROL, enter_namespace, report

# With --control: The node is cut off from both sites.
PATIENCE = 100


def main():
    with cluster("--nodes", 6, "--hosts", 1) as c:
        victim = c.nodes("east", "link")[-1]  # It does not vote.
        own_firewall.mark(c, victim)
        image = noise(c.scratch / "a.raw", 64)
        c.load("east", "f", {"v": {"a": image}}, "s")
        c.run("link", "cap", "east", "west", "2mbit")
        moved = c.run("move", "east:f", "west", "--disks-only")
        own_firewall.cut_from_its_site(c, victim, wan_too=CONTROL)
        time.sleep(8)
        disk, data, slowest = (
            nbd.Disk(uris(c.run("show", "west:f"))["v", "a"], PATIENCE),
            image.read_bytes(),
            0,
        )
        try:
            for at in range(len(data) - 4096, 0, -(3 << 20)):
                began = time.time()
                assert disk.read(at, 4096) == data[at : at + 4096]
                slowest = max(slowest, time.time() - began)
        except TimeoutError:
            job = c.run("job", "show", moved["job"])
            own_firewall.heal()
            return (
                1,
                f"a guest's read got no answer in {PATIENCE} s with only {victim['name']} cut off; the job is {job['state']}: {job['error']}",
            )
        c.run("link", "cap", "east", "west", "off")
        began = time.time()
        ended = c.works("job", "wait", moved["job"], "--timeout", "60s", timeout=90)
        own_firewall.heal()
        return (
            int(not ended or slowest > 30),
            f"slowest read {slowest:.1f} s; the rest {'came' if ended else 'had not come'} in {time.time() - began:.0f} s",
        )


enter_namespace()
report(main)
