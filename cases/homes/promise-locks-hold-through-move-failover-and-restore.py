"""Locked snapshots outlast `rm`, `prune`, the other site's schedule, a move, a failover, a catalog restore and `gc`.

The control tries only the first three."""

import os

from partitioned_sites import ALL, jobs_end
from sites_by_hand import main
from verdict import need


def trial(s, control):
    def names(site):
        return {it["name"] for it in s.run("show", f"{site}:shop")["snapshots"]}

    def events():
        s.run("protect", "east:shop", "west", "--every", "1s", "--keep-last", 1, "--yes")
        need(lambda: len(names("west") - held["west"]) > 2, 60, "copies under the new rule")
        s.run("protect", "east:shop", "--off")
        jobs_end(s, "east")
        yield "a shorter schedule"
        if control:
            return
        s.run("job", "wait", s.run("move", "east:shop", "west", "--disks-only")["job"])
        s.run("stop", "west:shop")
        yield "a move"
        s.stop("w1")
        s.run("promote", "east:shop@one", "--force")
        s.start("w1")
        need(lambda: s.run("show", "west:shop")["state"] == "copy", 60, "the fence")
        yield "a failover"
        for site, node in ("east", "e1"), ("west", "w1"):
            s.run("site", "backup", site, f"{site}.backup")
            s.stop(node), s.restore(node, f"{site}.backup"), s.start(node)
            jobs_end(s, site)
        yield "a restore"
        for site, node in ("east", "e1"), ("west", "w1"):
            s.stop(node), s.restore(node, f"{site}.early"), s.start(node)
            jobs_end(s, site)
        held["west"] = early
        yield "a restore of backups that are older than the locks"

    s.site("east", {"e1": ALL})
    s.site("west", {"w1": ALL})
    s.run("site", "pair", "east", "west")
    disks = {"db": os.urandom(1 << 20)}
    s.load("east", "shop", disks)
    s.run("copy", "east:shop@one", "west")
    s.load("east", "shop", {"db": os.urandom(1 << 20)}, "two", "--update")
    s.run("protect", "east:shop", "west", "--every", "1s", "--keep-last", 100)
    need(lambda: len(names("west")) > 3, 60, "three copies")
    early = names("west")
    for site in "east", "west":
        s.run("site", "backup", site, f"{site}.early")
    s.run("lock", "east:shop@one", "--until", "1d")
    s.run("lock", "east:shop@one", "--until", "5s")
    s.run("project", "set", "west", "default", "--lock", "14d")
    held = {"east": {"one"}, "west": names("west")}
    for event in events():
        for site, locked in held.items():
            s.attempt("rm", f"{site}:shop@one", "--yes")
            s.attempt("rm", f"{site}:shop", "--yes")
            s.run("prune", f"{site}:shop", "--keep-last", 1, "--yes")
            if lost := locked - names(site):
                return False, f"after {event}, {site} lost {lost}"
    for site in [*held, *held]:
        s.run("gc", site)
    is_whole = all(s.export(f"{site}:shop@one") == disks for site in held)
    return is_whole, f"the locked snapshot has its bytes at both sites: {is_whole}"


main(trial)
