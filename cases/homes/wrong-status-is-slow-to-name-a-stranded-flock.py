"""Straight after `site unpair --force`, `status` names every flock that it strands, clones included, though nothing reads them.

It names none once the sites are paired again. In the control all has arrived by then."""

import os

from sites_by_hand import main
from verdict import need, until

FLOCKS = ["default/shop", "default/twin"]


def trial(s, control):
    def problems():
        return " ".join(s.status("west")["problems"])

    s.found_pair()
    for flock in "shop", "store":
        s.load("east", flock, {"db": os.urandom(16 << 20)})
    s.run("link", "cap", "east", "west", "off" if control else "100kbit")
    job = s.run("copy", "east:store@one", "west", "--detach")["job"]
    need(lambda: s.run("job", "show", job)["offered"], 60, "the offer")
    s.run("launch", "west:store@one", "--as", "twin", "--disks-only")
    jobs = [job, s.run("move", "east:shop", "west", "--disks-only")["job"]]
    for job in jobs if control else []:
        s.run("job", "wait", job)
    said = s.run("site", "unpair", "west", "east", "--force")
    first = problems()
    stranded = sorted(it["flock"] for it in said["stranded"])
    if stranded != [flock for flock in FLOCKS if flock in first] or bool(stranded) == control:
        return False, f"unpair strands {stranded}, and status says: {first or 'ok'}"
    s.run("site", "pair", "east", "west")
    s.run("link", "cap", "east", "west", "off")
    return until(lambda: "default/" not in problems(), 60), f"{first}; then: {problems() or 'ok'}"


main(trial)
