"""With the quota that projects.md advises, the same at both sites, a flock whose source is lost while it arrives can be promoted."""

import os

from sites_by_hand import main
from verdict import SetUpFailed


def trial(sites, control):  # In the control there is no quota.
    sites.found_pair()
    sites.load("east", "shop", {"a": os.urandom(16 << 20)}, "monday")
    used = sites.run("project", "ls", "east")["projects"][0]["usage"]
    for site in () if control else ("east", "west"):
        limits = ["--cpus", used["cpus"], "--memory", used["memory_bytes"]]
        sites.run("project", "set", site, "default", *limits)
    sites.run("copy", "east:shop@monday", "west")
    sites.load("east", "shop", {"a": os.urandom(16 << 20)}, "tuesday", "--update")
    sites.run("launch", "east:shop", "--disks-only")
    sites.run("link", "cap", "east", "west", "1mbit")
    sites.run("move", "east:shop", "west", "--disks-only")
    sites.stop("e1")
    if not any(job["depends_on_source"] for job in sites.run("job", "ls", "west")["jobs"]):
        raise SetUpFailed("the flock has arrived already")
    worked, said = sites.attempt("promote", "west:shop@monday", "--force")
    return worked, f"promote said {said}"


main(trial)
