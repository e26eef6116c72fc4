"""Storage nodes return from a kill, a pause, an old disk and an empty one while a guest writes and `gc` runs.

Whenever `status` is healthy again, every snapshot has three copies. At the end each reads back from two nodes."""

import os
import random
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from threading import Event

from cluster import uris
from nbd import Disk
from sites_by_hand import Sites, main

STORES = ["s1", "s2", "s3", "s4"]


def write(sites: Sites, disk: Disk, image: bytearray, cuts: dict[str, bytes], done: Event) -> None:
    while not done.is_set():
        for length in [4096] * 150 + [256 << 10]:
            at, data = random.randrange(len(image) // length) * length, os.urandom(length)
            disk.write(at, data)
            image[at : at + length] = data
        disk.flush()
        name = f"east:shop@c{len(cuts)}"
        sites.run("snapshot", name)
        cuts[name] = bytes(image)
        done.wait(0.5)


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    def store(name):
        return sites.home / name / "data/store"

    def pause(name):
        sites.signal(name, signal.SIGSTOP)
        time.sleep(3)
        sites.signal(name, signal.SIGCONT)

    def restart(name, meanwhile=lambda name: None):
        sites.stop(name)
        meanwhile(name)
        time.sleep(2)
        sites.start(name)

    def save(name):
        shutil.copytree(store(name), sites.home / name / "old")

    def empty(name):
        shutil.rmtree(store(name))

    def roll_back(name):
        empty(name)
        shutil.copytree(sites.home / name / "old", store(name))

    sites.site("east", {"head": "catalog,link,host"} | dict.fromkeys(STORES, "storage"), apart=True)
    image, cuts = bytearray(os.urandom(8 << 20)), dict[str, bytes]()
    # With few chunks, a comparison would go straight to the index.
    sites.load("east", "bulk", {"vm": os.urandom(256 << 20)})
    sites.load("east", "shop", {"vm": bytes(image)})
    disk = Disk(*uris(sites.run("launch", "east:shop", "--disks-only")).values())
    faults = {
        "a kill": lambda: restart("s1", save),
        "a pause": lambda: pause("s2"),
        "an old disk": lambda: restart("s1", roll_back),
        "an empty disk": lambda: restart("s3", empty),
        "an old disk and a kill": lambda: (restart("s1", roll_back), restart("s4")),
    }
    for what, fault in faults.items():
        done = Event()
        with ThreadPoolExecutor() as pool:
            writing = pool.submit(write, sites, disk, image, cuts, done)
            try:
                time.sleep(1)
                if not control:
                    fault()
                earlier = list(cuts)
                time.sleep(2)
                sites.settle("east")
                names = ["east:bulk@one", *earlier]
                short = [it for it in names if sites.run("verify", it)["copies_min"] < 3]
                sites.run("gc", "east")
            finally:
                done.set()
            writing.result()
        if short:
            return False, f"after {what} the site is healthy, and these lack copies: {short}"
    sites.stop("s2", "s4")
    wrong = [name for name, content in cuts.items() if sites.export(name) != {"vm": content}]
    return not wrong, f"of {len(cuts)} snapshots, these read back wrongly: {wrong}"


main(trial)
