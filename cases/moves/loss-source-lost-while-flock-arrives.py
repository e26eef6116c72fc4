"""`salvage` keeps all that a moved flock had received and written when its source was lost.

The rest fails to read, until the source returns and the flock can be exported whole. The control
moves with `--when complete`, and needs no salvage."""

from salvaged import (
    BLOCK,
    MIB,
    await_filling,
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
from two_sites import exported, get, make
from verdict import CONTROL, until


def trial():
    with slow_pair() as c:
        image = make(c, mib=12)["a"]["d"].read_bytes()
        truth, when = bytearray(image), "complete" if CONTROL else "ready"
        move = c.run("move", "east:shop", "west", "--disks-only", "--when", when)
        fetched, written = (9 * MIB, BLOCK), [(0, BLOCK), (12 * MIB - 1024, 512)]
        get(c, "west:shop", offset=fetched[0])
        write(c, "west:shop", truth, *written[0])
        kill_site(c, "east")
        write(c, "west:shop", truth, *written[1])
        if CONTROL:
            assert "nothing to salvage" in refusal(c, "salvage", "west:shop")
            assert exported(c, "west:shop") == truth
            return "it is exported whole"

        assert c.run("salvage", "west:shop", timeout=40)["incomplete"]
        assert "--partial" in refusal(c, "export", "west:shop", c.scratch / "out")
        assert not list(c.scratch.glob("out/**/*.*"))
        missing = check_export(c, "west:shop", truth)
        check_reads(c, "west:shop", truth, missing)
        for at, length in [fetched, *written]:
            assert without(missing, at, at + length) == missing, f"the bytes at {at} are stranded"
        assert missing[-1] == (12 * MIB - 512, 12 * MIB), "the written sector's block had arrived"
        write(c, "west:shop", truth, 12 * MIB - 3 * BLOCK - 7, 2 * BLOCK)

        start_site(c, "east")
        await_filling(c, "west:shop")
        check_reads(c, "west:shop", truth, [])
        assert exported(c, "west:shop") == truth
        assert exported(c, f"west:shop@{move['snapshot']}") == image
        for site in "east", "west":
            is_calm = until(lambda site=site: c.run("status", site)["state"] == "ok", 60)
            assert is_calm, c.run("status", site)["problems"]
        return f"{sum(end - start for start, end in missing)} bytes were missing, and were filled"


judge(trial)
