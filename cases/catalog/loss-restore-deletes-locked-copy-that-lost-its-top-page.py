"""A project's lock keeps a snapshot that a restored backup lists as arriving, if it had come and one VM's map is then damaged.

West is backed up while the copy arrives. It ends, the sites are unpaired, and one page rots while west is down for its restore.
The other VM is sound. In the control nothing rots."""

import os

from chained_sites import chain
from lose_pages import flip, pages
from passed_on_holes import copy_across_backup, restore
from sites_by_hand import Sites, main
from verdict import need


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def has_ended() -> bool:
        return all(it["ended"] for it in s.run("job", "ls", "west")["jobs"] if it["kind"] == "copy")

    chain(s, "east", "west")
    s.run("project", "set", "west", "default", "--lock", "1h")
    images = {"a": os.urandom(1 << 20), "b": os.urandom(2 << 20)}
    s.load("east", "probe", {"a": images["a"]})
    (top, *_) = pages(s, "east1")  # The map of so small a disk has one page.
    s.load("east", "shop", images)
    copy_across_backup(s)
    need(lambda: s.run("site", "unpair", "west", "east"), 60, "the unpairing")
    need(lambda: not s.attempt("rm", "west:shop", "--yes")[0], 0, "the lock")
    s.stop("west1")
    if not control:
        flip(pages(s, "west1")[top])
    restore(s, "west", "backup.json")
    need(has_ended, 120, "the copy to end")
    flocks = [it["name"] for it in s.run("ls", "west")["flocks"]]
    is_kept = flocks == ["shop"] and not s.attempt("rm", "west:shop", "--yes")[0]
    return is_kept, f"west has {flocks}, and keeps shop against `rm`: {is_kept}"


main(trial)
