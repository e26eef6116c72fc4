"""A move leaves a flock running at its source until the destination's hosts have room, also with `--disks-only`.

In the control they have room."""

import resource

from cluster import uris
from sites_by_hand import main
from verdict import need, until


def trial(s, control):
    s.site("east", {"e": "catalog,link,storage,host"})
    s.site("west", {"w": "catalog,link,storage", "h": "host"})
    s.run("site", "pair", "east", "west")
    s.load("east", "f", {"db": b"x" * 4096})
    before = uris(s.run("launch", "east:f", "--disks-only"))
    agent = s.nodes["h"]["process"].pid
    limits = resource.prlimit(agent, resource.RLIMIT_NOFILE)
    if not control:
        resource.prlimit(agent, resource.RLIMIT_NOFILE, (3, limits[1]))
        need(lambda: "h takes no more VMs" in str(s.status("west")["problems"]), 60, "a full host")
    job = s.run("move", "east:f", "west", "--disks-only", "--detach")["job"]
    if not control:
        need(lambda: "no host has room" in str(s.run("job", "ls", "west")), 60, "the move to wait")
        if until(lambda: uris(s.run("show", "east:f")) != before, 10):
            return False, "the flock was stopped at east, and cannot start at west"
    resource.prlimit(agent, resource.RLIMIT_NOFILE, limits)
    is_launched = until(lambda: s.run("job", "show", job)["launched"], 90)
    return bool(is_launched), f"with room, the move is {s.run('job', 'show', job)['state']}"


main(trial)
