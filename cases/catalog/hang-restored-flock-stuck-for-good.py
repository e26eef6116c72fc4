"""After a catalog restore, a flock that was running at the backup can be set back to its intact snapshot and launched."""

import os

from cluster import uris
from nbd import Disk
from outdated_backup import back_up_between_folds
from sites_by_hand import main
from verdict import (
    SetUpFailed,
    until,
)

MIB = 1 << 20


def launch(sites):
    return Disk(
        *uris(sites.run("launch", "east:shop", "--disks-only", timeout=30)).values(), timeout=20
    )


def trial(sites, control):
    sites.site("east", {"e1": "catalog,link,storage,host", "e2": "storage", "e3": "storage"})
    images = {"a": os.urandom(16 * MIB)}
    sites.load("east", "shop", images)
    disk = launch(sites)
    back_up_between_folds(sites, disk)
    for _ in range(0 if control else 2):
        sites.run("gc", "east")  # Collection runs, as it does by itself every 15 minutes.
    sites.stop("e1")
    sites.restore("e1", "backup.json")
    sites.start("e1")
    until(lambda: all(node["up"] for node in sites.status("east")["nodes"]), 40)
    if not until(lambda: sites.run("verify", "east:shop@one")["ok"], 40):
        raise SetUpFailed("the snapshot is not intact")

    def jobs():
        return [job for job in sites.run("job", "ls", "east")["jobs"] if not job["ended"]]

    until(lambda: not jobs(), 45)
    for job in jobs():
        print(job["kind"], job["state"], job["step"], job["error"], sep=" | ")
        print("job cancel ->", sites.attempt("job", "cancel", job["job"])[1])
    print("stop --force ->", sites.attempt("stop", "east:shop", "--force", timeout=30)[1])
    for words in (["restore", "east:shop@one"], ["promote", "east:shop@one", "--force"]):
        done, said = sites.attempt(*words, timeout=30)
        print(words[0], "->", said)
        if done:
            return launch(sites).read(0, 16 * MIB) == images[
                "a"
            ], f"`{words[0]}` gave the flock back"
    print(
        "import --update ->",
        sites.attempt("import", "shop.toml", "east", "--update", "--snapshot", "again")[1],
    )
    print("rm ->", sites.attempt("rm", "east:shop", "--yes")[1])
    print("gc ->", sites.attempt("gc", "east")[1])
    return (
        False,
        "the confirm job stalls for good: the flock cannot be stopped, restored, promoted or removed, and `gc` fails",
    )


main(trial)
