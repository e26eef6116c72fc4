"""A project's lock keeps a copy that a restored backup lists as arriving, also if another flock's damage had let the seals expire.

The copy comes whole. Another flock loses a block, and west collects twice. West then crashes, which costs a
pack with some chunks of one VM, and is restored. In the control the other flock is sound."""

import os

from chained_sites import chain
from lose_chunks import lose_in
from passed_on_holes import copy_across_backup, restore
from sites_by_hand import Sites, main
from verdict import need


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def has_ended() -> bool:
        return all(it["ended"] for it in s.run("job", "ls", "west")["jobs"] if it["kind"] == "copy")

    images, other = {"a": os.urandom(4 << 20), "b": os.urandom(1 << 20)}, os.urandom(1 << 20)
    data = s.home / "west1/data"
    chain(s, "east", "west")
    s.run("project", "set", "west", "default", "--lock", "1h")
    s.load("west", "base", {"a": images["a"][: 1 << 20]})
    s.stop("west1")
    first_packs = list(data.glob("store/packs/*"))
    s.start("west1")
    s.settle("west")
    s.load("west", "other", {"a": other})
    s.load("east", "shop", images)
    copy_across_backup(s)
    need(lambda: s.run("site", "unpair", "west", "east"), 60, "the unpairing")
    if not control:
        need(lambda: lose_in(data, other[70000:70100]), 0, "the other flock's block")
        need(lambda: not s.attempt("verify", "west:other@one")[0], 0, "its loss")
    for _ in range(2):
        s.run("gc", "west")
    s.stop("west1")
    for pack in first_packs:
        pack.unlink()
    restore(s, "west", "backup.json")
    need(has_ended, 120, "the copy to end")
    flocks = [it["name"] for it in s.run("ls", "west")["flocks"]]
    is_kept = "shop" in flocks and not s.attempt("rm", "west:shop", "--yes")[0]
    return is_kept, f"west has {flocks}, and keeps shop against `rm`: {is_kept}"


main(trial)
