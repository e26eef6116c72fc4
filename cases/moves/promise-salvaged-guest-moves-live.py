"""A guest gets errors for its holes and for nothing else, through a live move and the deaths of its nodes."""

import hashlib

from cluster import cluster, noise
from real_guests import console, load, vm
from salvaged import BLOCK, await_filling, judge, kill_site, start_site
from verdict import need, until

HOLE = 8000
SCRIPT = f"""sum() {{ dd if=$1 bs={BLOCK} skip=$2 count=1 iflag=direct 2>/dev/null | md5sum; }}
while sleep 0.2; do echo "whole $(sum /dev/vda 0) hole $(sum /dev/vdb {HOLE})"; done
"""
FAILED, ZEROS = (hashlib.md5(bytes(length)).hexdigest() for length in (0, BLOCK))


def await_read(c, flock: str, hole: str) -> None:
    text = console(c, flock, "a")
    before = text().count(f"hole {hole}")
    assert until(lambda: text().count(f"hole {hole}") > before + 1, 120), text()[-500:]
    assert f"whole {FAILED}" not in text() and f"hole {ZEROS}" not in text(), text()


def trial():
    with cluster("--nodes", 3, "--hosts", 1, "--rtt", "10ms") as c:
        image = noise(c.scratch / "data.raw", 32)
        load(c, "west", "seed", vm(c.scratch, "a", script=SCRIPT))
        guest = vm(c.scratch, "a", script=SCRIPT, disks=f'{{ name = "data", image = "{image}" }}')
        load(c, "east", "shop", guest, flags=("--snapshot", "base"))
        c.run("link", "cap", "east", "west", "500kbit")
        job = c.run("copy", "east:shop@base", "west", "--detach")["job"]
        need(lambda: c.run("job", "show", job)["offered"], 60, "the offer")
        c.run("launch", "west:shop@base", "--as", "reader")
        c.run("salvage", "west:reader", "--force")
        await_read(c, "west:reader", FAILED)

        need(lambda: c.run("job", "show", job)["state"] == "failed", 60, "the source to hear")
        c.run("rm", "east:shop", "--yes")
        # Otherwise east keeps what fills the holes.
        c.run("site", "unpair", "east", "west", "--force")
        for _ in range(3):
            c.run("gc", "east")
        c.run("site", "pair", "east", "west")
        c.run("link", "cap", "east", "west", "1gbit")
        c.run("move", "west:reader", "east", "--live", "--max-pause", "5s", "--when", "complete")
        await_read(c, "east:reader", FAILED)
        kill_site(c, "east")
        start_site(c, "east")
        await_read(c, "east:reader", FAILED)

        load(c, "east", "again", guest)
        await_filling(c, "east:reader")
        truth = image.read_bytes()[HOLE * BLOCK :][:BLOCK]
        await_read(c, "east:reader", hashlib.md5(truth).hexdigest())
        assert "FLOCK-READY" not in console(c, "east:reader", "a")(), "it booted again"
        return "only the hole failed, until it was filled"


judge(trial)
