"""A site dies half way through an evacuation, and the disks say what work was lost."""

import random
import time
from contextlib import closing

from cluster import Cluster, cluster, uris
from many_flocks import Flock, Flocks, Wrong, require
from nbd import Disk
from verdict import need

Disks = dict[str, bytes]  # by VM

OTHER = {"east": "west", "west": "east"}
COUNTS = {"early": 3, "late": 9}


def at_home(c: Cluster, kind: str) -> Flocks:
    flocks = Flocks(c)
    for index in range(COUNTS[kind]):
        flocks.add(f"{kind}{index}")
    flocks.each(lambda flock: c.run("protect", f"east:{flock.name}", "west", "--every", "3s"))
    return flocks


def written(flock: Flock) -> Disks:
    return {vm: bytes(disk) for vm, disk in flock.disks.items()}


def write_and_await_copies(flocks: Flocks, site: str) -> None:
    flocks.write(site)
    done = time.monotonic()

    def await_copy(flock: Flock) -> None:
        def is_copied() -> bool:
            since = time.monotonic() - done
            shown = flocks.cluster.run("show", f"{site}:{flock.name}")
            age = shown["protection"].get("age_s")
            return age is not None and age < since

        try:
            need(is_copied, 240, "a copy", 0.5)
        except Exception as error:
            raise Wrong(f"{site}:{flock.name} gets no fresh copy: {error}") from error

    flocks.each(await_copy)


def read(c: Cluster, target: str) -> Disks:
    def served() -> dict[tuple[str, str], str] | None:
        shown = c.run("show", target)
        states = {vm["state"] for vm in shown["vms"]}
        return uris(shown) if shown["state"] == "running" and states == {"serving"} else None

    found = {}
    for (vm, _), uri in need(served, 120, f"{target} to run", 0.5).items():
        with closing(Disk(uri)) as disk:
            found[vm] = disk.read(0, disk.size)
    return found


def trial(victim: str) -> str:
    with cluster("--nodes", 3, "--hosts", 2) as c:
        at = {"west": at_home(c, "early"), "east": at_home(c, "late")}
        write_and_await_copies(at["west"], "east")
        c.run("site", "evacuate", "east", "west", "--match", "early*")
        c.run("job", "limits", "east", "--moves", 0)
        c.run("site", "evacuate", "east", "west", "--detach")
        # Copies go both ways while moves are queued.
        for site, flocks in at.items():
            write_and_await_copies(flocks, site)
        survivor, everyone = OTHER[victim], at["east"].all | at["west"].all
        copied = {name: written(flock) for name, flock in everyone.items()}
        at["west"].write("west")
        # Or a flock that was just handed over would wait for a salvage.
        if victim == "west":
            at["east"].write("east")

        c.run("job", "limits", "east", "--moves", 4)
        time.sleep(random.uniform(0, 1))
        at[victim].switch_off(victim)
        # Its report may fail a flock whose move was under way. The disks decide.
        c.works("site", "failover", victim, survivor, "--force", timeout=240)

        lost = 0
        for name, flock in everyone.items():
            found, last = read(c, f"{survivor}:{name}"), written(flock)
            for vm, disk in found.items():
                may_lose = name in at[victim].all and disk == copied[name][vm]
                require(disk == last[vm] or may_lose, f"{name}/{vm} lost work that was safe")
            lost += found != last
        return f"{lost} of {len(everyone)} flocks lost a write, and none one that had been copied"
