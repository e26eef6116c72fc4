"""A promotion's job finds the old home, also if the site between first hears of it with a copy of a flock that it lacks.

East and north are each paired only with west, which has deleted its copies and is down while north promotes 20 flocks.
In the control north starts no copies.
"""

import time

from partitioned_sites import ALL, get, jobs_end, put
from sites_by_hand import main
from verdict import until

FLOCKS = [f"shop{n}" for n in range(20)]


def trial(s, control):
    for site in ("east", "west", "north"):
        s.site(site, {f"{site}1": ALL})
    s.run("site", "pair", "east", "west")
    s.run("site", "pair", "west", "north")
    for flock in FLOCKS:
        s.load("east", flock, {"db": b"old".ljust(1 << 20, b".")})
        s.run("launch", f"east:{flock}", "--disks-only")
        for source, target in (("east", "west"), ("west", "north")):
            s.run("copy", f"{source}:{flock}@one", target)
            jobs_end(s, source)
        s.run("rm", f"west:{flock}", "--yes")
    time.sleep(2)
    s.stop("west1")
    for flock in FLOCKS:
        s.run("promote", f"north:{flock}", "--force")
        s.run("launch", f"north:{flock}", "--disks-only")
        if not control:
            s.run("copy", f"north:{flock}@one", "west", "--detach")
    s.start("west1")
    until(lambda: len(s.run("ls", "west")["flocks"]) == (0 if control else len(FLOCKS)), 60)
    time.sleep(5)
    if any(job["ended"] for job in s.run("job", "ls", "north")["jobs"] if job["kind"] == "promote"):
        return False, "a promotion's job has ended, though east has not been told"
    s.run("site", "pair", "north", "east")
    jobs_end(s, "north", 90)
    jobs = s.run("job", "ls", "north")["jobs"]
    states = {job["state"] for job in jobs if job["kind"] == "promote"}
    time.sleep(15)
    both = [flock for flock in FLOCKS if s.run("show", f"east:{flock}")["state"] != "copy"]
    for name in (f"{site}:{flock}" for flock in both for site in ("east", "north")):
        put(s, name, name)
        assert get(s, name) == name
    return not both, f"the promotions are {states}; east and north both confirm writes to {both}"


main(trial)
