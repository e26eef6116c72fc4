"""Variations on the last fixes of 0.10.0 that their cases do not cover. HOW names one.

Run it as a case: HOW=catalog-aside-1 cases/run.py BINARY journal/closing-runs/variations.py"""

import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

from cluster import cluster, noise, uris
from nbd import Disk, NbdError
from verdict import conclude, need, until

WHAT, WAY, COUNT = os.environ["HOW"].split("-")
BLOCK = 4096


def site(nodes):
    return cluster("--nodes", nodes, "--hosts", 1, "--link-nodes", nodes, "--rtt", "2ms")


def put_back(folder, old):
    """An earlier copy takes the folder's place."""
    if WAY == "control":
        return
    if WAY == "linked":
        shutil.copytree(folder, old.with_name(old.name + "-links"), copy_function=os.link)
    if WAY == "aside":
        folder.rename(old.with_name(old.name + "-aside"))
    else:
        shutil.rmtree(folder)
    old.rename(folder)


def power_cut(c):
    nodes = [it for it in c.dev("status")["nodes"] if it["site"] == "east"]
    for sign in signal.SIGSTOP, signal.SIGKILL:
        for node in nodes:
            with suppress(ProcessLookupError, TypeError):
                os.kill(node["pid"], sign)
    time.sleep(1)
    with ThreadPoolExecutor(len(nodes)) as pool:
        for node in nodes:
            pool.submit(c.works, "dev", "start", node["name"], "--dir", c.home, timeout=30)


def state(c):
    try:
        status = c.run("status", "east")
    except RuntimeError as error:
        return str(error)
    return status["state"], status["problems"]


def is_ok(c):
    return state(c) == ("ok", [])


def catalog():
    """On one of COUNT voters."""
    with site(COUNT) as c:
        vms = {"a": {"d": noise(c.scratch / "d.raw", 1)}}
        c.load("east", "f", vms, "first")
        folder = c.home / c.nodes("east", "storage")[0]["name"] / "data/catalog"
        shutil.copytree(folder, c.scratch / "old")
        put_back(folder, c.scratch / "old")
        confirmed = [n for n in range(3) if c.works("snapshot", f"east:f@s{n}")]
        until(lambda: not is_ok(c), 30, 1)
        before = state(c)
        print(confirmed, before, flush=True)
        power_cut(c)
        is_up = until(lambda: c.works("show", "east:f"), 30, 1)
        shown = is_up and c.run("show", "east:f")
        kept = shown and [it["name"] for it in shown["snapshots"]]
        if not kept and WAY == "aside":
            shutil.rmtree(folder)
            (c.scratch / "old-aside").rename(folder)
            power_cut(c)
            until(lambda: c.works("show", "east:f"), 30, 1)
            c.check("east:f@s2", vms)
            print("with the moved folder put back, the last snapshot is whole:", state(c))
        is_right = all(f"s{n}" in (kept or []) for n in confirmed)
        return is_right, f"confirmed {confirmed}; {before}; after a restart {kept}, {state(c)}"


def journal():
    """With COUNT blocks to a flush."""
    with site(1) as c:
        c.load("east", "f", {"a": {"d": noise(c.scratch / "d.raw", 4)}}, "first")
        uri = uris(c.run("launch", "east:f", "--disks-only"))["a", "d"]
        folder = c.home / c.nodes("east", "storage")[0]["name"] / "data/journal"
        flushed = []
        with closing(Disk(uri, timeout=20)) as disk:

            def flush_more():
                blocks = [os.urandom(BLOCK) for _ in range(int(COUNT))]
                for number, block in enumerate(blocks, len(flushed)):
                    disk.write(number * BLOCK, block)
                disk.flush()
                flushed.extend(blocks)

            flush_more()
            shutil.copytree(folder, c.scratch / "old")
            flush_more()
            put_back(folder, c.scratch / "old")
            with suppress(NbdError, TimeoutError):
                for _ in range(3):
                    flush_more()
            time.sleep(8)
            before = state(c)
            power_cut(c)
        uri = need(lambda: uris(c.run("show", "east:f"))["a", "d"], 40, f"the disk, after {before}")
        with closing(Disk(uri, timeout=20)) as disk:
            lost = sum(disk.read(n * BLOCK, BLOCK) != block for n, block in enumerate(flushed))
        return not lost, f"{before}; {lost} of {len(flushed)} flushed blocks are lost; {state(c)}"


def pause():
    """The host is paused COUNT times. With `outage`, two of three storage nodes are too."""
    with site(3) as c:
        c.load("east", "f", {"a": {"d": noise(c.scratch / "d.raw", 1)}}, "first")
        uri = uris(c.run("launch", "east:f", "--disks-only"))["a", "d"]
        host, took = c.nodes("east", "host")[0]["pid"], []
        voters = [it["pid"] for it in c.nodes("east", "storage")[:2]] if WAY == "outage" else []
        with closing(Disk(uri, timeout=40)) as disk:
            for _ in range(int(COUNT)):
                disk.write(0, block := os.urandom(BLOCK))
                disk.flush()
                for pid in host, *voters:
                    os.kill(pid, signal.SIGSTOP)
                time.sleep(3)
                os.kill(host, signal.SIGCONT)
                try:
                    for _ in range(2):
                        began = time.monotonic()
                        if disk.read(0, BLOCK) != block:
                            return False, "wrong bytes"
                        took.append(round(time.monotonic() - began, 3))
                finally:
                    for pid in voters:
                        os.kill(pid, signal.SIGCONT)
        return True, f"the first and second reads after each pause took {took} s"


conclude({"catalog": catalog, "journal": journal, "pause": pause}[WHAT])
