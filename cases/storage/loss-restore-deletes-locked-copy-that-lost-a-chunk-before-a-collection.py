"""A project's lock keeps a snapshot that a restored backup lists as arriving, if it had come and has lost a chunk since.

West is backed up while the copy arrives. It ends, the sites are unpaired, and one block of one VM rots. West collects
twice, and is then restored. In the control it does not collect."""

import os

from chained_sites import chain
from lose_chunks import lose_in
from passed_on_holes import copy_across_backup, restore
from sites_by_hand import Sites, main
from verdict import SetUpFailed, need


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def has_ended() -> bool:
        return all(it["ended"] for it in s.run("job", "ls", "west")["jobs"] if it["kind"] == "copy")

    images = {"a": os.urandom(4 << 20), "b": os.urandom(1 << 20)}
    chain(s, "east", "west")
    s.run("project", "set", "west", "default", "--lock", "1h")
    s.load("east", "shop", images)
    copy_across_backup(s)
    need(lambda: s.run("site", "unpair", "west", "east"), 60, "the unpairing")
    need(lambda: lose_in(s.home / "west1/data", images["a"][70000:70100]), 0, "the block")
    if s.attempt("verify", "west:shop@one")[0]:
        raise SetUpFailed("the site has not noticed the loss")
    for _ in range(0 if control else 2):
        s.run("gc", "west")
    restore(s, "west", "backup.json")
    need(has_ended, 120, "the copy to end")
    flocks = [it["name"] for it in s.run("ls", "west")["flocks"]]
    is_kept = flocks == ["shop"] and not s.attempt("rm", "west:shop", "--yes")[0]
    return is_kept, f"west has {flocks}, and keeps shop against `rm`: {is_kept}"


main(trial)
