"""`gc` deletes none of an arriving flock's flushed writes while the one node with a copy of its map's top page is down."""

import os
import re
import shutil
import signal
import sys
import time

from cluster import uris
from nbd import Disk
from sites_by_hand import main
from verdict import SetUpFailed, until

MIB = 1 << 20
SLOW = "--slow" in sys.argv  # No disk fault at all: both nodes are just down for 10 minutes.
STORES = [f"s{n}" for n in range(1, 7)]


def trial(s, control):  # The control has the same faults, and runs no `gc` during them.
    s.site("east", {"e": "catalog,link,storage,host"})
    s.found("west", "w", "catalog,link,host")
    for n, name in enumerate(STORES):
        s.join("west", name, "storage", more=["--rack", f"r{n % 3}"])
    s.settle("west")
    s.run("site", "pair", "east", "west")
    s.load("east", "f", {"vm": os.urandom(48 * MIB)})
    s.run("launch", "east:f", "--disks-only")
    s.run(
        "link", "cap", "east", "west", "200kbit" if SLOW else "1mbit"
    )  # So that the flock is still arriving.
    job = s.run("move", "east:f", "west")["job"]

    def write(offset, data):
        disk = Disk(*uris(s.run("launch", "west:f", "--disks-only")).values())
        disk.write(offset, data)
        disk.flush()
        disk.close()
        s.run("stop", "west:f")

    def top():
        """The top page of the live disk's map, from a backup of the catalog."""
        (file := s.home / "backup").unlink(missing_ok=True)
        s.records("west", file)
        line = next(
            row
            for row in file.read_text().splitlines()
            if '"journal"' in row and '"attachment"' in row
        )
        return bytes.fromhex(re.search(r'"root":.*?"page":"([0-9a-f]{64})"', line)[1])

    def holders(page):
        def has(name):
            packs = (p.read_bytes() for p in (s.home / name).glob("data/store/packs/*.pack"))
            return any(b"\x01" + page in pack for pack in packs)

        return [name for name in STORES if has(name)]

    precious = os.urandom(8 * MIB)
    write(16 * MIB, precious)  # Flushed, and stored on a healthy site with three copies.
    s.settle("west")

    for name in STORES:
        s.signal(name, signal.SIGSTOP)
        time.sleep(0.1)
        shutil.copytree(s.home / name / "data", s.home / name / "older")
        s.signal(name, signal.SIGCONT)
    s.settle("west")

    # 1. s6 is down during a later, small write, so the new top page has two copies.
    s.stop("s6")
    for _ in range(40):
        write(0, os.urandom(4096))
        page = top()
        time.sleep(0.3)
        if len(pair := holders(page)) == 2:
            break
    else:
        raise SetUpFailed("no top page fell to s6")
    # 2. One of the two is down for a while, with its disks intact. The other comes back with a disk a few seconds old.
    away, rolled_back = pair
    s.stop(away, rolled_back)
    if not SLOW:
        shutil.rmtree(s.home / rolled_back / "data")
        (s.home / rolled_back / "older").rename(s.home / rolled_back / "data")
        s.start(rolled_back)
    s.start("s6")
    time.sleep(630 if SLOW else 12)
    freed = []
    for _ in range(0 if control else 3):
        ok, report = s.attempt("gc", "west")
        freed.append(report["bytes_freed"] if ok else report)
    # 3. Everything is back.
    for name in pair if SLOW else [away]:
        s.start(name)
    s.run("link", "cap", "east", "west", "off")
    ended = s.attempt("job", "wait", job, "--timeout", "40s")
    s.stop("w")
    s.start("w")  # Empties the host's cache.
    until(lambda: s.status("west"), 30)
    time.sleep(3)
    verified = s.attempt("verify", "west:f")
    try:
        disk = Disk(*uris(s.run("launch", "west:f", "--disks-only")).values(), timeout=25)
        read = "right" if disk.read(16 * MIB, len(precious)) == precious else "WRONG"
    except TimeoutError:
        read = "no answer in 25 s"
    status = s.status("west")
    return read == "right", (
        f"cycles freed {freed}; with every node back the move ended well: {ended[0]}; reading the flushed writes: "
        f"{read}; status {status['state']}, damaged {status['damaged']}; verify: {verified[1]!s:.200}"
    )


main(trial)
