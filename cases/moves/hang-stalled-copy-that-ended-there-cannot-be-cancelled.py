"""An operator can end a copy that is stalled at its source, and so free its place in the quota. Needs root."""

import os

from partitioned_sites import ALL, main
from verdict import need


def trial(s, control):  # In the control the copy has not finished at its destination.
    for site in ("east", "west", "north"):
        s.site(site, {f"{site[0]}1": ALL})
    s.run("site", "pair", "east", "west")
    s.run("site", "pair", "east", "north")
    s.load("east", "shop", {"a": os.urandom(1 << 20)})
    s.run("copy", "east:shop@one", "west")
    s.run("snapshot", "east:shop@two")
    s.run("project", "set", "east", "default", "--jobs", 1)
    s.run("job", "limits", "west", "--copies", 0)
    job = s.run("copy", "east:shop@two", "west", "--detach")["job"]
    need(lambda: s.run("job", "ls", "west")["jobs"][1:], 60, "the offer")
    s.cut(["e1"], ["w1"])
    need(lambda: s.run("job", "ls", "east")["jobs"][-1]["stalled"], 60, "the stall")
    if not control:
        s.run("job", "limits", "west", "--copies", 1)
        need(lambda: s.export("west:shop@two"), 60, "the copy")
    is_cancelled, said = s.attempt("job", "cancel", job)
    state = s.run("job", "ls", "east")["jobs"][-1]["state"]
    is_copied, why = s.attempt("copy", "east:shop@one", "north")
    return (
        is_copied,
        f"cancel: {is_cancelled or said}; east: {state}; next copy: {is_copied or why}",
    )


main(trial)
