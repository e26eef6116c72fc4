"""`salvage` ends the waits of a read, a snapshot and a stop, where pages of the map never arrived.

It refuses while a storage node that may have a block is down. The holes are then filled under a busy writer."""

import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import cluster
from nbd import Disk, NbdError
from salvaged import (
    MIB,
    await_filling,
    check_export,
    check_reads,
    connect,
    judge,
    refusal,
    without,
    write,
)
from two_sites import clone_while_copying, exported, get, make, uri
from verdict import until

SIZE = 96 * MIB


def read_last_byte(c) -> str:
    disk = Disk(uri(c, "west:c0"))
    try:
        return f"read {disk.read(SIZE - 1, 1)}"
    except NbdError as error:
        return str(error)
    finally:
        disk.close()


def keep_writing(c, truth: bytearray, done: threading.Event) -> None:
    with connect(c, "west:c0") as disk:
        while not done.wait(0.01):
            # The large writes cause folds, and the small ones fall in holes.
            for at, length in (
                (random.randrange(MIB), MIB // 2),
                (random.randrange(SIZE - 999), 999),
            ):
                truth[at : at + length] = os.urandom(length)
                disk.write(at, truth[at : at + length])
                assert disk.read(at, length) == truth[at : at + length]
        disk.flush()


def trial():
    with ThreadPoolExecutor() as pool, cluster("--nodes", 3, "--hosts", 1, "--rtt", "10ms") as c:
        image = make(c, mib=SIZE // MIB)["a"]["d"].read_bytes()
        c.run("link", "cap", "east", "west", "100kbit")
        clone_while_copying(c, 2)
        get(c, "west:c0")
        c.dev("link", "cut")
        truths = {name: bytearray(image) for name in ("west:c0", "west:c1")}
        for name, truth in truths.items():
            write(c, name, truth, SIZE - 2048, 512)
        read = pool.submit(read_last_byte, c)
        c.run("stop", "west:c1")

        node = next(n for n in c.nodes("west", "storage") if "host" not in n["roles"])
        c.kill(node)
        assert node["name"] in refusal(c, "salvage", "west:c0")
        assert c.run("show", "west:c0")["depends_on_source"]
        c.dev("start", node["name"])
        assert until(lambda: c.run("status", "west")["healthy"], 60)

        snapshot = pool.submit(c.run, "snapshot", "west:c0@waited")
        time.sleep(2)
        assert not read.done() and not snapshot.done()
        assert {it["flock"] for it in c.run("salvage", "west:c0")["incomplete"]} == {
            "shop",
            "c0",
            "c1",
        }
        assert read.result(20).startswith("error 5 "), read.result()
        snapshot.result(20)
        assert until(lambda: c.run("show", "west:c1")["state"] == "stopped", 30)
        for name, truth in ("west:c0@waited", truths["west:c0"]), ("west:c1", truths["west:c1"]):
            missing = check_export(c, name, truth)
            assert missing[-1] == (SIZE - 1536, SIZE) and without(missing, 0, 4096) == missing

        done, truth = threading.Event(), truths["west:c0"]
        writer = pool.submit(keep_writing, c, truth, done)
        try:
            for _ in range(3):
                assert not c.run("gc", "west")["warnings"]
            c.dev("link", "heal")
            c.run("link", "cap", "east", "west", "1gbit")
            for flock in "west:c0", "west:c1", "west:shop":
                await_filling(c, flock)
        finally:
            done.set()
        writer.result()
        check_reads(c, "west:c0", truth, [])
        for name, truth in [*truths.items(), ("west:shop@base", image)]:
            assert exported(c, name) == truth, f"{name} has wrong bytes"
        return "each wait ended, and every write was kept"


judge(trial)
