# Expected to fail: see the README's known issues.
"""A project gets over its quota only by a lowered quota, saved writes, or pruning that was held back.

Here it has all of its three snapshots at east, and moves its three flocks away. With --control it copies them."""

from partitioned_sites import ALL, jobs_end
from sites_by_hand import main

QUOTA = 3


def trial(s, control):
    s.site("east", {"e1": ALL})
    s.site("west", {"w1": ALL})
    s.run("site", "pair", "east", "west")
    s.run("project", "set", "east", "default", "--snapshots", QUOTA)
    for n in range(QUOTA):
        s.load("east", f"shop{n}", {"a": b"old".ljust(1 << 20, b".")})
    for n in range(QUOTA):
        words = ["copy"] if control else ["move", "--keep-stopped"]
        s.attempt(*words, f"east:shop{n}", "west")
    jobs_end(s, "east")
    (project,) = s.run("project", "ls", "east")["projects"]
    used = project["usage"]["snapshots"]
    return used <= QUOTA, f"the project has {used} snapshots at east, with a quota of {QUOTA}"


main(trial)
