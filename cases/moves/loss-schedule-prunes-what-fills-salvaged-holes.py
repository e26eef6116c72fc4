"""A source that returns keeps a scheduled snapshot that was salvaged, and so can fill its holes.

That holds too if the standby has unpaired it meanwhile."""

from contextlib import closing

from salvaged import MIB, await_filling, connect, judge, write
from sites_by_hand import Sites
from verdict import need

SIZE = 12 * MIB


def names(s: Sites, site: str, kind: str = "snapshots") -> set[str]:
    is_there, shown = s.attempt("show", f"{site}:shop")
    return {it["name"] for it in shown[kind]} if is_there else set()


def lose_and_return(s: Sites, unpairs: bool) -> None:
    truth = bytearray(SIZE)
    s.found_pair()
    s.load("east", "shop", {"a": truth})
    s.run("launch", "east:shop", "--disks-only")
    write(s, "east:shop", truth, 0, SIZE)
    s.run("link", "cap", "east", "west", "200kbit")
    s.run("protect", "east:shop", "west", "--every", "2s", "--keep-last", 1)
    need(lambda: names(s, "west", "arriving"), 60, "the copy to begin")
    (sent,) = names(s, "west", "arriving")
    s.run("launch", f"west:shop@{sent}", "--as", "twin", "--disks-only")
    with connect(s, "east:shop") as disk:
        for at in range(0, SIZE, MIB):
            disk.write(at, bytes(MIB))
        disk.flush()
    s.stop("e1")
    assert s.run("salvage", "west:twin")["incomplete"]
    write(s, "west:twin", truth, SIZE - 1000, 100)
    if unpairs:
        s.run("site", "unpair", "west", "east", "--force")

    s.start("e1")
    s.settle("east")
    if unpairs:
        s.resume("east")
    s.run("launch", "east:shop", "--disks-only")
    if unpairs:
        s.run("site", "pair", "east", "west")
        s.run("link", "cap", "east", "west", "200kbit")
    for _ in range(4):
        known = names(s, "east")
        write(s, "east:shop", bytearray(1), 0, 1)
        need(lambda known=known: names(s, "east") - known, 60, "the next snapshot")
        s.run("gc", "east")
    assert sent in names(s, "east"), "the source has pruned the only whole copy"
    s.run("link", "cap", "east", "west", "1gbit")
    await_filling(s, "west:twin")
    assert s.export("west:twin") == {"a": truth}


def trial():
    for unpairs in False, True:
        with closing(Sites()) as s:
            lose_and_return(s, unpairs)
    return "the source kept the snapshot, and filled the holes"


judge(trial)
