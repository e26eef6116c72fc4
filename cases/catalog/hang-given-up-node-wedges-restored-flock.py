"""After a catalog restore, a flock that was running at the backup can be set back to its intact snapshot, also if a dead node was once given up.

Needs cc. In the control no node dies."""

import os

from cluster import uris
from given_up import give_up
from nbd import Disk
from outdated_backup import back_up_between_folds
from sites_by_hand import main
from verdict import need, until

MIB = 1 << 20


def launch(s):
    return Disk(*uris(s.run("launch", "east:shop", "--disks-only")).values(), timeout=20)


def trial(s, control):
    s.site("east", {"e": "catalog,link,host", **{f"s{n}": "storage" for n in range(1, 5)}})
    if not control:
        give_up(s, "s4", "s1")  # Before there is any data, so it never had a chunk.
    image = os.urandom(16 * MIB)
    s.load("east", "shop", {"a": image})
    disk = launch(s)
    back_up_between_folds(s, disk)
    s.run("gc", "east"), s.run("gc", "east")
    s.stop("e"), s.restore("e", "backup.json"), s.start("e")
    need(lambda: s.run("verify", "east:shop@one")["ok"], 60, "the intact snapshot")

    def jobs():
        return [job for job in s.run("job", "ls", "east")["jobs"] if not job["ended"]]

    until(lambda: not jobs(), 30, 1)
    print([(job["kind"], job["state"], job["error"]) for job in jobs()])
    print("damaged:", s.status("east")["damaged"])
    done, said = s.attempt("restore", "east:shop@one", timeout=45)
    if done:
        return launch(s).read(0, len(image)) == image, "`restore` gave the flock back"
    return False, f"restore: {said}"


main(trial)
