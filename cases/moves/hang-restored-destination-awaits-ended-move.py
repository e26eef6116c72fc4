"""A site restored from a backup made while a move to it was under way ends that job, and accepts the flock again."""

import os
import time

from sites_by_hand import main
from verdict import (
    SetUpFailed,
    until,
)


def trial(sites, control):
    sites.found_pair()
    sites.load("east", "shop", {"a": os.urandom(16 << 20)})
    sites.run("launch", "east:shop", "--disks-only")
    if control:
        sites.run("site", "backup", "west", "backup.json")
    sites.run("link", "cap", "east", "west", "20mbit")
    job = sites.run("move", "east:shop", "west", "--when", "complete", "--detach")["job"]
    if not until(lambda: sites.run("job", "ls", "west")["jobs"], 20, pause=0.05):
        raise SetUpFailed("west did not hear of the move")
    if not control:
        sites.run("site", "backup", "west", "backup.json")
    sites.run("job", "wait", job)
    sites.run(
        "job", "wait", sites.run("move", "west:shop", "east", "--detach")["job"]
    )  # The flock is home again.
    time.sleep(2)
    sites.restart_restored("w1", "backup.json")
    sites.run("link", "cap", "east", "west", "off")

    def still_open():
        return [
            (one["kind"], one["state"], one["error"])
            for one in sites.run("job", "ls", "west")["jobs"]
            if not one["ended"]
        ]

    if not until(lambda: not still_open(), 30):
        print("job cancel ->", sites.attempt("job", "cancel", job)[1])
        time.sleep(3)
    if still_open():
        print("rm ->", sites.attempt("rm", "west:shop", "--yes")[1])
    moved, said = sites.attempt("move", "east:shop", "west")
    return (
        moved,
        f"the next move {'works' if moved else f'fails: {said}'}; open at west: {still_open()}",
    )


main(trial)
