"""Everyday work that the last fixes against second writers might have held up. STORY names one of the functions below.

Each flock must end up running at one site, with its last write, and with no `site resume`. Needs root."""

import os
import signal
import time

from chained_sites import mesh
from failed_over import run_plan, served
from partitioned_sites import get, main, put
from verdict import need, until

FLOCKS = ["a", "b", "c", "d"]


def protect(s, standbys=("west",)):
    for n, flock in enumerate(FLOCKS):
        s.load("east", flock, {"vm": os.urandom(8 << 20)})
        s.run("launch", f"east:{flock}", "--disks-only")
        put(s, f"east:{flock}", f"in {flock}")
        s.run("protect", f"east:{flock}", standbys[n % len(standbys)], "--every", "2s")
    for site in standbys:
        need(lambda it=site: is_ready(s, it), 60, "the dry run")
    time.sleep(5)


def is_ready(s, site):
    return s.attempt("site", "failover", "east", site, "--dry-run")[0]


def fail_over(s, site):
    began = time.monotonic()
    report = run_plan(s, "site", "failover", "east", site, "--force")
    rows = [(it["state"], it["error"]) for it in report["flocks"]]
    print(f"{site}: {report['state']} in {time.monotonic() - began:.1f} s, {rows}")


def outage(s, *nodes):
    s.stop(*nodes)
    time.sleep(10)
    for node in nodes:
        s.start(node)


def freeze(s, node):
    s.signal(node, signal.SIGSTOP)
    time.sleep(12)
    s.signal(node, signal.SIGCONT)


def standby_restarts_after_failover(s):
    protect(s)
    s.stop("east1")
    fail_over(s, "west")
    outage(s, "west1")
    return dict.fromkeys(FLOCKS, "west")


def all_lose_power_after_failback(s):
    protect(s)
    s.stop("east1")
    fail_over(s, "west")
    s.start("east1")
    need(lambda: s.attempt("site", "failback", "west", "east", "--dry-run")[0], 90, "east")
    print(run_plan(s, "site", "failback", "west", "east")["state"])
    outage(s, "east1", "west1", "north1")
    return dict.fromkeys(FLOCKS, "east")


def two_standbys(s):
    protect(s, ("west", "north"))
    s.stop("east1")
    fail_over(s, "west")
    fail_over(s, "north")
    return dict(zip(FLOCKS, ("west", "north") * 2))


def two_standbys_one_frozen(s):
    protect(s, ("west", "north"))
    s.stop("east1")
    s.signal("north1", signal.SIGSTOP)
    fail_over(s, "west")
    s.signal("north1", signal.SIGCONT)
    fail_over(s, "west")  # The first fails while north is silent, and says to run it again.
    fail_over(s, "north")
    return dict(zip(FLOCKS, ("west", "north") * 2))


def evacuate_across(s, fault):
    protect(s)
    job = s.run("site", "evacuate", "east", "west", "--detach")["job"]
    time.sleep(float(os.environ.get("DELAY", "0.1")))
    fault()
    need(lambda: s.attempt("job", "wait", job)[0], 90, "the evacuation")
    return dict.fromkeys(FLOCKS, "west")


def destination_freezes(s):
    return evacuate_across(s, lambda: freeze(s, "west1"))


def destination_restarts(s):
    return evacuate_across(s, lambda: outage(s, "west1"))


def source_freezes(s):
    return evacuate_across(s, lambda: freeze(s, "east1"))


def standby_is_restored(s):
    protect(s)
    s.run("site", "backup", "west", "west.json")
    s.restart_restored("west1", s.home / "west.json")
    need(lambda: is_ready(s, "west"), 90, "the dry run after the restore")
    s.stop("east1")
    fail_over(s, "west")
    return dict.fromkeys(FLOCKS, "west")


def trial(s, _control):
    story = os.environ["STORY"]
    mesh(s, "east", "west", *["north"] * (story != "standby_restarts_after_failover"))
    homes, saw = globals()[story](s), {}

    def runs_at(flock):
        names = [f"{site}:{flock}" for site in ("east", "west", "north") if f"{site}1" in s.nodes]
        up = [it for it in names if s.exit_status(it.split(":")[0] + "1") is None]
        return [it for it in up if s.attempt("show", it)[0] and served(s, it)]

    for flock, site in homes.items():
        until(lambda it=flock: runs_at(it), 40, 1)
        saw[flock] = [(it, get(s, it)) for it in runs_at(flock)]
        if saw[flock] == [(f"{site}:{flock}", f"in {flock}")]:
            put(s, f"{site}:{flock}", "it takes writes")
    return all(saw[it] == [(f"{homes[it]}:{it}", f"in {it}")] for it in FLOCKS), str(saw)


main(trial)
