"""With too few storage nodes, `ls` is refused and names `--stale`. That and `status` answer, and say that they may be out of date.

In the control the storage node runs, and nothing is marked."""

import os

from sites_by_hand import Sites, main
from verdict import until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.site("east", {"head": "catalog,link", "s1": "storage"})
    s.load("east", "shop", {"vm": os.urandom(4096)})
    if not control:
        s.stop("s1")
    is_listed, said = s.attempt("ls", "east")
    marked = s.run("ls", "east", "--stale"), s.run("show", "east:shop", "--stale"), s.status("east")
    marks = [it.get("stale", False) for it in marked]
    if control:
        return is_listed and not any(marks), f"marks: {marks}"
    if is_listed or "--stale" not in str(said) or not all(marks) or not marked[0]["flocks"]:
        return False, f"ls said: {said}; marks: {marks}"
    s.start("s1")
    listed = until(lambda: s.run("ls", "east"), 60)
    return bool(listed) and "stale" not in listed, f"once the node is back: {listed}"


main(trial)
