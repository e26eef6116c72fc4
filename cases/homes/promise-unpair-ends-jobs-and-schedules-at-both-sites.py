"""`site unpair` at one site cancels the copies and moves each way, and ends the schedules and the pairing at both.

In the control nothing is under way."""

import os

from partitioned_sites import put
from sites_by_hand import main
from verdict import need, until

SITES = "east", "west"


def trial(s, control):
    def is_clear(site):
        status, jobs = s.status(site), s.run("job", "ls", site)["jobs"]
        is_idle = all(job["ended"] and not job["runner"] for job in jobs)
        is_unprotected = not s.run("show", f"{site}:warm")["protection"]
        return (
            status["state"] == "ok" and not status["link"]["paired"] and is_idle and is_unprotected
        )

    s.found_pair()
    s.load("west", "warm", {"db": os.urandom(4096)})
    s.run("protect", "west:warm", "east", "--every", "1s")
    need(lambda: s.run("show", "west:warm")["protection"]["snapshot"], 60, "the first copy")
    for site in SITES:
        s.load(site, f"of-{site}", {"db": os.urandom(8 << 20)})
    s.run("launch", "east:of-east", "--disks-only")
    s.run("link", "cap", "east", "west", "100kbit")
    sends = [
        ("move", "east:of-east", "west", "--when", "complete"),
        ("copy", "west:of-west", "east"),
    ]
    ids = [s.run(*words, "--detach")["job"] for words in sends if not control]

    said = s.run("site", "unpair", "east", "west")
    jobs = [job for site in SITES for job in s.run("job", "ls", site)["jobs"] if job["job"] in ids]
    if [job["state"] for job in jobs] != ["cancelled"] * 2 * len(ids) or {*ids} - {*said["jobs"]}:
        return False, f"{said}, and the jobs are {jobs}"
    if not until(lambda: all(map(is_clear, SITES)), 20):
        return False, f"{[(s.status(site), s.run('job', 'ls', site)) for site in SITES]}"
    put(s, "east:of-east", "still here")
    s.run("site", "pair", "east", "west")
    return s.attempt("copy", "west:of-west", "east")


main(trial)
