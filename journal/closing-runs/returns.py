"""However a flock came to live at east with a copy at west, east must not run it when it returns behind a cut link after
a failover. HISTORY names one of the functions below. Needs root."""

import os
import time

from chained_sites import mesh
from failed_over import run_plan, served
from partitioned_sites import connect, jobs_end, main
from verdict import need, until


def make(s, site):
    s.load(site, "shop", {"vm": bytes(1 << 20)})
    s.run("launch", f"{site}:shop", "--disks-only")


def launch(s):
    need(lambda: s.run("launch", "east:shop", "--disks-only"), 60, "the launch", 0.05)


def restore(s, node):
    s.stop(node)
    s.restore(node, s.home / "b.json")
    s.start(node)


def restored_to_before_the_copy(s):
    make(s, "east")
    s.run("site", "backup", "east", "b.json")
    s.run("copy", "east:shop@one", "west")
    restore(s, "east1")
    launch(s)


def restored_to_before_the_pairing(s):
    s.run("site", "unpair", "east", "west")
    make(s, "east")
    s.run("site", "backup", "east", "b.json")
    s.run("site", "pair", "east", "west")
    s.run("copy", "east:shop@one", "west")
    restore(s, "east1")
    need(lambda: s.run("site", "pair", "east", "west"), 60, "the pairing")
    launch(s)


def restored_to_before_it_went_and_came(s):
    make(s, "east")
    s.run("site", "backup", "east", "b.json")
    for source, target in ("east", "west"), ("west", "east"):
        s.run("job", "wait", s.run("move", f"{source}:shop", target)["job"])
    restore(s, "east1")
    launch(s)


def moved_in(s):
    make(s, "west")
    s.run("job", "wait", s.run("move", "west:shop", "east")["job"])


def paired_again(s):
    make(s, "east")
    s.run("copy", "east:shop@one", "west")
    s.run("site", "unpair", "east", "west")
    s.run("site", "pair", "east", "west")


def failed_over_before(s):
    make(s, "west")
    s.run("copy", "west:shop@one", "east")
    s.stop("west1")
    s.run("site", "failover", "west", "east", "--force")
    s.start("west1")
    need(lambda: s.run("show", "west:shop")["home"] == "east", 60, "west to hear", 0.01)


def promoted_when_homeless(s):
    s.run("site", "backup", "west", "b.json")
    make(s, "west")
    s.run("copy", "west:shop@one", "east")
    restore(s, "west1")
    need(lambda: s.run("promote", "east:shop"), 60, "the promotion")
    launch(s)
    s.run("copy", "east:shop", "west")


def deleted_and_brought_back(s):
    make(s, "east")
    s.run("copy", "east:shop@one", "west")
    s.run("stop", "east:shop")
    s.run("rm", "east:shop", "--yes")
    s.run("copy", "west:shop@one", "east")
    need(lambda: s.run("promote", "east:shop"), 60, "the promotion")
    launch(s)


def copy_of_a_copy(s):
    make(s, "east")
    s.run("copy", "east:shop@one", "north")
    jobs_end(s, "east")
    s.run("copy", "north:shop@one", "west")
    s.run("rm", "north:shop", "--yes")


def copy_of_a_copy_after_restore(s):
    make(s, "east")
    s.run("site", "backup", "east", "b.json")
    s.run("copy", "east:shop@one", "north")
    jobs_end(s, "east")
    s.run("copy", "north:shop@one", "west")
    s.run("rm", "north:shop", "--yes")
    restore(s, "east1")
    launch(s)


def standby_got_its_copy_back_by_a_restore(s):
    make(s, "east")
    s.run("site", "backup", "east", "a.json")
    s.run("copy", "east:shop@one", "west")
    jobs_end(s, "west")
    s.run("site", "backup", "west", "b.json")
    s.run("rm", "west:shop", "--yes")
    s.restart_restored("east1", s.home / "a.json")
    launch(s)
    time.sleep(3)
    s.stop("east1")
    s.restart_restored("west1", s.home / "b.json")


def trial(s, control):
    history = os.environ["HISTORY"]
    mesh(s, "east", "west", *["north"] * ("of_a_copy" in history))
    globals()[history](s)
    s.stop("east1")
    report = run_plan(s, "site", "failover", "east", "west", "--force")
    s.attempt("launch", "west:shop", "--disks-only")
    if not served(s, "west:shop"):
        return True, f"west did not take it: {report['state']} {report['flocks']}"
    s.cut(["east1"], ["west1"])
    s.start("east1")
    need(lambda: s.run("ls", "east"), 60, "east")
    said = s.attempt("launch", "east:shop", "--disks-only")[1]
    if not until(lambda: served(s, "east:shop"), 8):
        return True, f"east waits: {said}"
    east, west = connect(s, "east:shop"), connect(s, "west:shop")
    for disk in east, west, east:
        disk.write(0, bytes(4096))
        disk.flush()
    return False, "both confirm writes"


main(trial)
