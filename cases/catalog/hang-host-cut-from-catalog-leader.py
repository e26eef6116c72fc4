"""A guest's writes go on when its host cannot reach one storage node, also if that node leads the catalog."""

import os
import re
import subprocess
import urllib.request
from pathlib import Path

import nbd
from cluster import cluster, noise, uris
from own_firewall import GROUP, port, restart_marked, setting
from verdict import CONTROL, enter_namespace, need, report

PATIENCE = 75


def leads(node):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    text = (
        opener.open(f"http://{setting(node, 'metrics_listen')}/metrics", timeout=10).read().decode()
    )
    return bool(re.search(r"^flockshift_catalog_leading(\{.*\})? 1", text, re.M))


def main():
    with cluster("--nodes", 7, "--hosts", 1) as c:  # Five voters.
        host = c.nodes("east", "host")[0]
        restart_marked(c, host)
        c.load("east", "f", {"v": {"a": noise(c.scratch / "a.raw", 8)}}, "s")
        disk = nbd.Disk(uris(c.run("launch", "east:f", "--disks-only"))["v", "a"], PATIENCE)
        disk.write(0, os.urandom(4096))
        disk.flush()
        voters = c.nodes("east", "catalog")
        # The metric is sampled once a second, so it may still be behind the last election.
        need(lambda: sum(map(leads, voters)) == 1, 10, "one leader")
        leader = next(n for n in voters if leads(n))
        victim = leader
        if CONTROL:
            victim = next(
                n
                for n in c.nodes("east", "storage")
                if n != leader and any(Path(n["data_dir"]).glob("journal/*.segment"))
            )
        rules = f"table ip cut {{\n chain out {{\n type filter hook output priority 0\n meta skgid {GROUP} tcp dport {port(victim)} drop\n }}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        written = 0
        try:
            for written in range(100):
                disk.write(written % 8 << 20, os.urandom(1 << 20))
                disk.flush()
        except TimeoutError:
            problems = c.run("status", "east")["problems"]
            subprocess.run(["nft", "delete", "table", "ip", "cut"], check=True)
            return (
                1,
                f"with only {victim['name']} out of its host's reach, a write got no answer in {PATIENCE} s, after {written} MiB; status: {problems}",
            )
        subprocess.run(["nft", "delete", "table", "ip", "cut"], check=True)
        return 0, f"100 MiB were written and flushed with {victim['name']} out of the host's reach"


enter_namespace()
report(main)
