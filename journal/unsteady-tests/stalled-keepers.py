"""Counts the chunks that cross while a guest reads an arriving disk and some of west's nodes pause for 1.8 s.

FLOCKSHIFT_BIN=BINARY PYTHONPATH=cases/lib python3 stalled-keepers.py none|stores|links|all"""
import os, re, signal, sys, threading, time, urllib.request
from cluster import cluster, uris
from nbd import Disk
from two_sites import clone_while_copying, make

with cluster("--nodes", 5, "--hosts", 1, "--rtt", "20ms", "--link", "100mbit") as c:
    data = make(c, mib=48)["a"]["d"].read_bytes()
    needed = c.run("verify", "east:shop@base")["chunks"]
    nodes, links = c.nodes("west", "storage"), c.nodes("west", "link")
    paused = dict(none=[], stores=[n for n in nodes if n not in links], links=links[:1], all=nodes)[sys.argv[1]]
    job, [clone] = clone_while_copying(c, 1)
    def stall():
        for node in paused: os.kill(node["pid"], signal.SIGSTOP)
        time.sleep(1.8)
        for node in paused: os.kill(node["pid"], signal.SIGCONT)
    began = c.link_bytes()
    timer = threading.Timer(0.2, stall); timer.start()
    disk = Disk(uris(clone)["a", "d"], 170)
    assert all(disk.read(at, 1 << 20) == data[at : at + (1 << 20)] for at in range(0, len(data), 1 << 20))
    timer.join(); c.run("job", "wait", job)
    text = "".join(urllib.request.urlopen(f"http://{n['metrics']}/metrics").read().decode() for n in links)
    total = lambda name: sum(map(int, re.findall(rf"(?m)^flockshift_link_{name}_total\S* (\d+)", text)))
    print(sys.argv[1], "extra chunks", total("chunks") - needed, "counted as again", total("chunks_again"), "of", needed, "began at MB", began >> 20)
