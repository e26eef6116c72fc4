"""A blind restore lists what it knows and changes nothing. `--complete` is checked against the client configuration.

It is refused while `urls` has a machine that no node knows. A site that only the configuration names makes flocks wait for the
operator. In the control no node is lost, and no word is needed."""

import os
import re

from partitioned_sites import ALL
from sites_by_hand import Sites, main
from verdict import need, until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def restore(*more: object) -> tuple[bool, object]:
        words = "backup.json", "--force", "--dir", s.home / "c/node", *more
        return s.attempt("site", "restore", *words, gives_word=False)

    def launches(seconds: float) -> bool:
        return bool(until(lambda: s.run("launch", "east:shop", "--disks-only"), seconds, 1))

    s.site("east", dict.fromkeys(["a", "b", "c"], ALL))
    s.site("west", {"w1": ALL})
    s.load("east", "shop", {"vm": os.urandom(1 << 20)})
    s.settle("east")
    s.run("site", "backup", "east", "backup.json")
    s.stop("c")
    if control:
        is_done, said = restore()
        s.start("c")
        return is_done and launches(60), f"the restore said: {said}"
    s.stop("a")
    promise = s.home / "b/node/restored.json"
    is_done, said = restore("--lost", "a")
    expected = "Known nodes: a, b, c.", "also names west", "with --complete"
    if is_done or not all(it in str(said) for it in expected) or promise.exists():
        return False, f"with no word: {said}"
    grown = re.sub(r"urls = \[", f'urls = ["https://{s.net}.99:1", ', s.config.read_text(), count=1)
    (s.home / "grown.toml").write_text(grown)
    is_done, said = restore("--lost", "a", "--complete", "--config", "grown.toml")
    if is_done or "out of `urls`" not in str(said) or promise.exists():
        return False, f"with an unknown link node: {said}"
    need(lambda: restore("--lost", "a", "--complete")[0], 0, "the restore")
    s.start("c")
    need(lambda: s.run("node", "remove", "east", "a", "--force"), 60, "the removal")
    if launches(10):
        return False, "the flock did not wait for west"
    s.run("site", "pair", "east", "west")
    need(lambda: s.run("promote", "east:shop", "--force"), 60, "the promotion", 1)
    return launches(60), "the flock waited for the operator"


main(trial)
