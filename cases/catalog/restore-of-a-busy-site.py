"""A backup from a random moment under load is restored after later writes, moves and collection.

Every job then ends, each flock has one writer at most, what `status` does not name reads back and is of one instant,
and the site can be brought back to health. $SEED repeats the choices, though not the timing.
"""

import itertools
import os
import random
import threading
import time
from contextlib import suppress

from cluster import uris
from nbd import Disk, NbdError
from partitioned_sites import jobs_end, text_of
from sites_by_hand import main
from verdict import need

ALL = "catalog,link,storage,host"
FLOCKS = {"one": ["a"], "two": ["a", "b"], "roaming": ["a"], "copied": ["a"]}


def write(sites, flock, numbers, count):
    """Gives the disks each number in turn, so no later disk is ever ahead of an earlier one."""
    found = uris(sites.run("launch", flock, "--disks-only"))
    disks = [Disk(found[key], timeout=10) for key in sorted(found)]
    try:
        for number in itertools.islice(numbers, count):
            for disk in disks:
                disk.write(0, str(number).encode().ljust(4096, b".") + os.urandom(1 << 16))
                disk.flush()
    finally:
        for disk in disks:
            disk.close()


def work(sites, name, rng, going):
    numbers, home = itertools.count(1), "east"
    while going.is_set():
        flock = f"{home}:{name}"
        with suppress(RuntimeError, OSError, NbdError):
            write(sites, flock, numbers, rng.randint(1, 30))
            if name == "roaming":
                to = "west" if home == "east" else "east"
                job = sites.run("move", flock, to, "--disks-only")["job"]
                home = to
                sites.run("job", "wait", job)
            elif name == "copied":
                sites.run("copy", flock, "west")
            elif rng.random() < 0.3:
                sites.run("stop", flock)
            else:
                sites.run("snapshot", flock)
                sites.run("prune", flock, "--keep-last", "2")


def fault_in(sites, flock):
    images = sites.export(flock)
    numbers = [int(text_of(images[vm]).strip("\0") or 0) for vm in sorted(images)]
    return None if 0 <= numbers[0] - numbers[-1] <= 1 else f"{flock} holds the writes {numbers}"


def trial(sites, control):
    seed = int(os.environ.get("SEED", random.randrange(1 << 32)))
    print(f"SEED={seed}")
    rng, going = random.Random(seed), threading.Event()
    sites.site("east", {"e1": "catalog,link,host", **dict.fromkeys(["s1", "s2", "s3"], "storage")})
    sites.site("west", {"w1": ALL})
    sites.run("site", "pair", "east", "west")
    for name, vms in FLOCKS.items():
        sites.load("east", name, dict.fromkeys(vms, bytes(1 << 20)))
    going.set()
    workers = [
        threading.Thread(target=work, args=(sites, name, random.Random(rng.random()), going))
        for name in FLOCKS
    ]
    for worker in workers:
        worker.start()
    try:
        time.sleep(rng.uniform(1, 5))
        sites.run("site", "backup", "east", "backup.json")
        for _ in range(3):
            time.sleep(rng.uniform(0, 2))
            sites.run("gc", "east")
    finally:
        going.clear()
        for worker in workers:
            worker.join()
    if control:
        sites.run("site", "backup", "east", "backup.json")
    sites.stop("e1")
    sites.restore("e1", "backup.json")
    sites.start("e1")

    def surveyed():
        return "wait while" not in str(sites.status("east")["problems"])

    need(surveyed, 90, "the survey")
    for site in ("east", "west", "east"):
        jobs_end(sites, site, 120)
    faults = []
    for name in FLOCKS:
        shown = {site: sites.attempt("show", f"{site}:{name}") for site in ("east", "west")}
        homes = [site for site, (found, it) in shown.items() if found and it["state"] != "copy"]
        if len(homes) > 1:
            faults.append(f"{name} lives at both sites")
        for snapshot in shown["east"][1]["snapshots"] if shown["east"][0] else []:
            at = f"{name}@{snapshot['name']}"
            if f"default/{at}" in sites.status("east")["damaged"]:
                sites.run("rm", f"east:{at}", "--yes")
            elif not snapshot["name"].startswith(("salvaged-", "fenced-")):
                faults.append(fault_in(sites, f"east:{at}"))
        if f"default/{name}" in sites.status("east")["damaged"]:
            sites.run("rm", f"east:{name}", "--yes")
        elif homes == ["east"]:
            faults.append(fault_in(sites, f"east:{name}"))
            write(sites, f"east:{name}", itertools.count(1), 1)
    sites.settle("east")
    sites.run("gc", "east")
    faults = [fault for fault in faults if fault]
    return not faults, "; ".join(faults) or "the site came back"


main(trial)
