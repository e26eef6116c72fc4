"""Guests keep writing when a firewall closes one storage node's port, also if that node leads the catalog and can still dial out."""

import os
import re
import subprocess
import time
import urllib.request

import nbd
import own_firewall
from cluster import cluster, noise, uris
from verdict import CONTROL, enter_namespace, need, report

# With --control: The port of a voter that does not lead is closed.
PATIENCE = 80


def leads(node):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    text = (
        opener.open(f"http://{own_firewall.setting(node, 'metrics_listen')}/metrics", timeout=10)
        .read()
        .decode()
    )
    return bool(re.search(r"^flockshift_catalog_leading(\{.*\})? 1", text, re.M))


def main():
    with cluster("--nodes", 7, "--hosts", 1) as c:  # Five voters.
        voters = c.nodes("east", "catalog")
        for number, node in enumerate(
            voters
        ):  # A group each, so that a node can still reach itself.
            c.kill(node)
            subprocess.run(
                [c.program, "dev", "start", node["name"], "--dir", c.home],
                group=41900 + number,
                check=True,
                capture_output=True,
            )
            own_firewall.await_health(c, "east")
        c.load("east", "f", {"v": {"a": noise(c.scratch / "a.raw", 8)}}, "s")
        disk = nbd.Disk(uris(c.run("launch", "east:f", "--disks-only"))["v", "a"], PATIENCE)
        disk.write(0, os.urandom(4096))
        # The metric is sampled once a second, so it may still be behind the last election.
        need(lambda: sum(map(leads, voters)) == 1, 10, "one leader")
        number, victim = next((i, n) for i, n in enumerate(voters) if leads(n) != CONTROL)
        rule = f"tcp dport {own_firewall.port(victim)} meta skgid != {41900 + number} drop"
        subprocess.run(
            ["nft", "-f", "-"],
            input=f"table ip cut {{\n chain out {{\n type filter hook output priority 0\n {rule}\n }}\n}}\n",
            text=True,
            check=True,
        )
        try:
            for written in range(100):
                disk.write(written % 8 << 20, os.urandom(1 << 20))
                disk.flush()
        except TimeoutError:
            still, snapshot = leads(victim), c.works("snapshot", "east:f", timeout=40)
            own_firewall.heal()
            return (
                1,
                f"with only {victim['name']}'s port closed, a write got no answer in {PATIENCE} s; it still leads: {still}; a snapshot works: {snapshot}",
            )
        time.sleep(6)
        snapshot = c.works("snapshot", "east:f", timeout=70)
        own_firewall.heal()
        return int(
            not snapshot
        ), f"100 MiB were written with {victim['name']}'s port closed; a snapshot works: {snapshot}"


enter_namespace()
report(main)
