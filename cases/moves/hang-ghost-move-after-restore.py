"""After its source's catalog is restored, a move that the backup does not know ends at the destination, so the flock can move again."""

import os

from sites_by_hand import main
from verdict import (
    SetUpFailed,
    until,
)


def trial(sites, control):
    sites.found_pair()
    sites.load("east", "shop", {"a": os.urandom(16 << 20)})
    sites.run("site", "backup", "east", "backup.json")
    sites.run("link", "cap", "east", "west", "8mbit")
    if not control:
        sites.run("move", "east:shop", "west", "--disks-only", "--when", "complete", "--detach")
        if not until(lambda: sites.run("job", "ls", "west")["jobs"], 20):
            raise SetUpFailed("the move did not reach west")
    # East loses its catalog while the move is under way.
    sites.restart_restored("e1", "backup.json")
    sites.run("link", "cap", "east", "west", "off")

    def jobs():
        return [
            job
            for site in ("east", "west")
            for job in sites.run("job", "ls", site)["jobs"]
            if not job["ended"]
        ]

    until(lambda: not jobs(), 45)
    for job in jobs():
        print(job["job"], job["kind"], job["state"], job["step"], job["error"], sep=" | ")
        print("job cancel ->", sites.attempt("job", "cancel", job["job"])[1])
    done, said = sites.attempt("move", "east:shop", "west", "--disks-only", timeout=60)
    if not done:
        print("rm west:shop ->", sites.attempt("rm", "west:shop", "--yes")[1])
    return done, f"the next move: {'done' if done else said}"


main(trial)
