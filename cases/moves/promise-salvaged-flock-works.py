"""A salvaged flock has exactly the same holes after stops, clones, restores, restarts and collections.

`status`, `show` and `verify` name them, until they are written over."""

from salvaged import (
    BLOCK,
    MIB,
    check_export,
    check_reads,
    judge,
    kill_site,
    refusal,
    slow_pair,
    start_site,
    without,
    write,
)
from two_sites import exported, make
from verdict import until


def trial():
    with slow_pair() as c:
        truth = bytearray(make(c, mib=12)["a"]["d"].read_bytes())
        c.run("launch", "east:shop", "--disks-only")
        for at in range(MIB, 12 * MIB, 2 * MIB):
            write(c, "east:shop", truth, at, BLOCK)
        c.run("move", "east:shop", "west", "--disks-only")
        assert "--force" in refusal(c, "salvage", "west:shop")
        kill_site(c, "east")
        c.run("salvage", "west:shop")
        c.run("snapshot", "west:shop@first")
        first, missing_first = bytes(truth), check_export(c, "west:shop@first", truth)

        missing = missing_first
        for at, length in (12 * MIB - 5000, 3), (10 * MIB + 512, 3 * BLOCK):
            write(c, "west:shop", truth, at, length)
            missing = without(missing, at, at + length)
        assert len(missing) == len(missing_first) + 2, missing_first
        kill_site(c, "west")
        start_site(c, "west")
        c.run("site", "resume", "west", "--force")
        c.run("launch", "west:shop", "--disks-only")
        check_reads(c, "west:shop", truth, missing)
        c.run("stop", "west:shop")
        for _ in range(3):
            assert not c.run("gc", "west")["warnings"]
        kill_site(c, "west")
        start_site(c, "west")
        c.run("site", "resume", "west", "--force")
        c.run("launch", "west:shop", "--disks-only")
        check_reads(c, "west:shop", truth, missing)
        assert check_export(c, "west:shop", truth) == missing

        c.run("launch", "west:shop@first", "--as", "twin", "--disks-only")
        check_reads(c, "west:twin", first, missing_first)
        c.run("disk", "resize", "west:twin", "a", "d", "16MiB")
        check_reads(c, "west:twin", first + bytes(4 * MIB), missing_first)
        c.run("site", "unpair", "west", "east", "--force")
        until(lambda: len(c.run("status", "west")["problems"]) == 2, 30)
        status, shown = c.run("status", "west"), c.run("show", "west:shop@first")
        assert status["state"] == "degraded" and len(status["problems"]) == 2, status["problems"]
        assert all("salvaged" in problem for problem in status["problems"])
        assert shown["missing_bytes"] == sum(end - start for start, end in missing_first)
        assert not shown["depends_on_source"]
        assert "never arrived" in refusal(c, "verify", "west:shop@first")
        assert c.run("salvage", "west:shop")["incomplete"]
        c.run("stop", "west:twin")
        c.run("rm", "west:twin", "--yes")

        c.run("stop", "west:shop")
        c.run("restore", "west:shop@first")
        c.run("launch", "west:shop", "--disks-only")
        truth = bytearray(first)
        check_reads(c, "west:shop", truth, missing_first)
        for start, end in missing_first:
            write(c, "west:shop", truth, start, end - start)
        assert exported(c, "west:shop") == truth and c.run("verify", "west:shop")["ok"]
        c.run("snapshot", "west:shop@whole")
        c.run("stop", "west:shop")
        c.run("restore", "west:shop@first")
        c.run("snapshot", "west:shop@last")
        c.run("prune", "west:shop", "--keep-last", 1)
        assert exported(c, "west:shop@whole") == truth
        c.run("import", c.scratch / "east-shop.toml", "west", "--update")
        assert exported(c, "west:shop") == (c.scratch / "shop-a.raw").read_bytes()
        for snapshot in c.run("show", "west:shop")["snapshots"]:
            if snapshot["missing_bytes"]:
                c.run("rm", f"west:shop@{snapshot['name']}", "--yes")
        assert until(lambda: c.run("status", "west")["state"] == "ok", 30)
        return f"{len(missing)} holes stayed as they were"


judge(trial)
