"""Copies and moves carry a salvaged flock's holes, and a source that returns fills them at every site.

A snapshot with holes never replaces the whole one that it was salvaged from."""

import os
from contextlib import closing

from partitioned_sites import ALL
from salvaged import MIB, await_filling, check_export, check_reads, judge, without, write
from sites_by_hand import Sites


def trial():
    with closing(Sites()) as s:
        image = os.urandom(12 * MIB)
        s.found_pair()
        s.site("north", {"n1": ALL})
        for site in "east", "west":
            s.run("site", "pair", site, "north")
        s.load("east", "shop", {"a": image})
        s.run("link", "cap", "east", "west", "500kbit")
        sent = s.run("move", "east:shop", "west", "--disks-only")["snapshot"]
        s.stop("e1")
        s.run("salvage", "west:shop")
        missing_sent = check_export(s, f"west:shop@{sent}", image)

        s.run("copy", f"west:shop@{sent}", "north", "--dry-run")
        s.run("copy", f"west:shop@{sent}", "north")
        truth, at = bytearray(image), 12 * MIB - 1000
        write(s, "west:shop", truth, at, 100)
        missing = without(missing_sent, at, at + 100)
        assert len(missing) == len(missing_sent) + 1
        job = s.run("move", "west:shop", "north", "--disks-only")["job"]
        write(s, "north:shop", truth, at + 200, 100)
        missing = without(missing, at + 200, at + 300)
        check_reads(s, "north:shop", truth, missing)
        s.run("job", "wait", job)
        for site in ["west", "north"] * 3:
            assert not s.run("gc", site)["warnings"]
        assert check_export(s, f"north:shop@{sent}", image) == missing_sent
        assert check_export(s, "north:shop", truth) == missing
        assert "salvaged" in str(s.status("north")["problems"])

        # With north away, west can fill its holes only over the capped link, which takes minutes.
        s.stop("n1")
        s.start("e1")
        s.settle("east")
        s.run("copy", f"west:shop@{sent}", "east")
        assert s.run("show", f"west:shop@{sent}")["missing_bytes"], "filling ignored the cap"
        assert s.export(f"east:shop@{sent}") == {"a": image}
        s.run("link", "cap", "east", "west", "1gbit")
        s.start("n1")
        s.settle("north")
        for site in "west", "north":
            await_filling(s, f"{site}:shop")
            assert s.export(f"{site}:shop@{sent}") == {"a": image}
        assert s.export("north:shop") == {"a": truth}
        return "both sites had the same holes, and filled them"


judge(trial)
