"""Each snapshot that waits for the link has the sectors that were written before it, and no later ones.

The sectors lie in blocks that have not arrived. Collection runs meanwhile, and then the link heals. In a
second trial the flock is salvaged first."""

from concurrent.futures import ThreadPoolExecutor

from cluster import cluster
from salvaged import MIB, await_filling, judge, refusal, write
from two_sites import exported, get, make
from verdict import need


def wait_and_end(salvages: bool) -> None:
    with ThreadPoolExecutor() as pool, cluster("--nodes", 3, "--hosts", 1, "--rtt", "10ms") as c:
        truth = bytearray(make(c, mib=16)["a"]["d"].read_bytes())
        c.run("link", "cap", "east", "west", "500kbit")
        c.run("move", "east:shop", "west", "--disks-only")
        get(c, "west:shop")
        c.dev("link", "cut")

        def write_sectors(offset: int) -> None:
            for mib in range(3, 16, 4):
                write(c, "west:shop", truth, mib * MIB + offset, 1024)

        def listed() -> set[str]:
            return {it["name"] for it in c.run("show", "west:shop")["arriving"]}

        asked = {}
        for name, offset in ("first", 0), ("second", 512):
            write_sectors(offset)
            asked[name] = bytes(truth), pool.submit(c.run, "snapshot", f"west:shop@{name}")
            need(lambda name=name: name in listed(), 20, "the cut")
        write_sectors(1024)
        early = refusal(c, "launch", "west:shop@first", "--as", "twin", "--disks-only")
        assert "waits for some blocks" in early, early
        for _ in range(3):
            c.run("gc", "west")

        if salvages:
            c.run("salvage", "west:shop", "--force")
        c.dev("link", "heal")
        need(lambda: c.works("link", "cap", "east", "west", "off"), 60, "the cap to go")
        await_filling(c, "west:shop")
        for name, (state, snapshot) in asked.items():
            snapshot.result(120)
            assert exported(c, f"west:shop@{name}") == state, f"{name} has wrong bytes"


def trial() -> str:
    for salvages in False, True:
        wait_and_end(salvages)
    return "each snapshot has the bytes of its instant"


judge(trial)
