"""Holes outlast a forced salvage, a shrink, trims, a schedule and a promotion, which reports them.

The first source then fills them at the standby, under what was zeroed and written."""

import os
import subprocess
from contextlib import closing

from cluster import uris
from partitioned_sites import ALL
from salvaged import MIB, await_filling, check_export, check_reads, judge, without, write
from sites_by_hand import Sites
from verdict import until

SIZE = 12 * MIB + 512
ZEROINGS = [("write -z -u", 11 * MIB + 512, 9216), ("discard", 10 * MIB, 65536)]


def trial():
    with closing(Sites()) as s:
        image = os.urandom(SIZE + 200)
        s.found_pair()
        s.site("north", {"n1": ALL})
        for site in "east", "west":
            s.run("site", "pair", site, "north")
        s.load("east", "shop", {"a": image})
        s.run("disk", "resize", "east:shop", "a", "root", "3GiB")
        s.run("link", "cap", "east", "west", "200kbit")
        s.run("move", "east:shop", "west", "--disks-only")
        s.run("salvage", "west:shop", "--force")
        assert not s.attempt("launch", "east:shop", "--disks-only")[0], "it has two homes"
        s.stop("e1")

        s.run("stop", "west:shop")
        s.run("disk", "resize", "west:shop", "a", "root", SIZE, "--yes")
        (uri,) = uris(s.run("launch", "west:shop", "--disks-only")).values()
        truth = bytearray(image[:SIZE])
        missing = check_export(s, "west:shop", truth)
        for command, at, length in ZEROINGS:
            requests = "-c", f"{command} -q {at} {length}", "-c", "flush"
            subprocess.run(["qemu-io", "-f", "raw", "-d", "unmap", *requests, uri], check=True)
            truth[at : at + length] = bytes(length)
            before, missing = missing, without(missing, at, at + length)
            assert missing != before, "that was no hole"

        s.run("protect", "west:shop", "north", "--every", "1h")
        assert until(lambda: s.run("show", "north:shop")["snapshots"], 60), "no copy came"
        s.stop("w1")
        reported = s.run("promote", "north:shop", "--force")["missing_bytes"]
        assert reported == s.run("show", "north:shop")["missing_bytes"] > 0
        s.run("launch", "north:shop")
        check_reads(s, "north:shop", truth, missing)
        write(s, "north:shop", truth, SIZE - 400, 7)
        for _ in range(3):
            s.run("gc", "north")
        s.start("e1")
        await_filling(s, "north:shop")
        assert s.export("north:shop") == {"a": truth}
        return "the standby had the same holes, and filled them"


judge(trial)
