"""A snapshot that `copy` has brought back from the standby is there to be used, also if a schedule made it.

In the control the schedule is turned off first."""

import os

from partitioned_sites import main
from verdict import need, until


def trial(s, control):
    def names(site):
        return [it["name"] for it in s.run("show", f"{site}:shop")["snapshots"]]

    s.found_pair()
    s.load("east", "shop", {"a": os.urandom(1 << 20)})
    s.run("protect", "east:shop", "west", "--every", "2s", "--keep-last", 5)
    need(lambda: len(names("west")) > 1, 30, "two copies")
    s.cut_link()
    need(lambda: names("west")[0] not in names("east"), 60, "the home to prune the first")
    wanted = names("west")[0]
    if control:
        s.run("protect", "east:shop", "--off")
    job = s.run("copy", f"west:shop@{wanted}", "east", "--detach")["job"]
    s.heal()
    is_done, said = s.attempt("job", "wait", job)
    if not is_done:
        return False, f"the copy failed: {said}"
    if not until(lambda: wanted not in names("east"), 3):
        return True, "the copy is done, and east has the snapshot"
    return False, f"the copy is done, but: {s.attempt('verify', f'east:shop@{wanted}')[1]}"


main(trial)
