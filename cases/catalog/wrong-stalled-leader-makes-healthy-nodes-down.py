"""When the catalog leader's disk stops answering, another leads, and every other node stays up and keeps working.

Needs root and loop devices. The disk is stalled with fsfreeze. The control pauses the leader's process instead.
"""

import os
import re
import signal
import subprocess
import threading
import time

from sites_by_hand import main
from verdict import (
    SetUpFailed,
    require_root,
    shell,
    until,
)

VOTERS = ["c1", "c2", "c3", "c4", "c5"]


def trial(sites, control):
    def leader():
        return max(
            (int(term), name)
            for name in VOTERS
            for term in re.findall(r"leading the catalog term=(\d+)", sites.log(name))
        )

    def down():
        return [
            node["name"]
            for node in sites.status("east")["nodes"]
            if not node["up"] and node["name"] != victim
        ]

    def unseat_c1():  # So that a node without the link role leads.
        sites.stop("c1")
        until(lambda: leader()[1] != "c1", 20)
        sites.start("c1")
        sites.settle("east")

    mounts = []
    try:
        for name in VOTERS[1:]:
            data, image = sites.home / name / "data", sites.home / f"{name}.img"
            data.mkdir(parents=True)
            with open(image, "wb") as file:
                file.truncate(200 << 20)
            shell("mkfs.ext4", "-q", image)
            shell("mount", "-o", "loop", image, data)
            mounts.append(data)
        sites.site(
            "east",
            {
                "c1": "catalog,link",
                **dict.fromkeys(VOTERS[1:], "catalog"),
                **dict.fromkeys(["s1", "s2", "s3"], "storage"),
                "h1": "host",
                "h2": "host",
            },
        )
        if not until(lambda: sites.voters("c1") == VOTERS, 30):
            raise SetUpFailed("the five catalog nodes do not all vote")
        unseat_c1()
        for flock in ("shop", "other"):
            sites.load("east", flock, {"vm": os.urandom(1 << 20)})
        host = sites.run("launch", "east:shop", "--disks-only")["vms"][0]["host"]
        time.sleep(3)

        if leader()[1] == "c1":
            unseat_c1()
        first = leader()
        victim = first[1]
        # c1 has no disk of its own, and fsfreeze would stop the machine's.
        if victim == "c1":
            raise SetUpFailed("c1 keeps taking the lead")
        if control:
            sites.signal(victim, signal.SIGSTOP)
        else:
            shell("fsfreeze", "-f", sites.home / victim / "data")

        def use(number):  # Ordinary commands. A stalled leader lasts for 4,096 catalog writes.
            deadline, count = time.time() + 70, 0
            # Four users make that many commands in 512 turns, at whatever pace the machine allows.
            while leader() == first and time.time() < deadline and count < 512:
                count += 1
                if sites.attempt("snapshot", f"east:other@s{number}-{count}", timeout=40)[0]:
                    deadline = time.time() + 70
                sites.attempt("rm", f"east:other@s{number}-{count}", "--yes", timeout=40)

        users = [threading.Thread(target=use, args=(number,)) for number in range(4)]
        [user.start() for user in users]
        [user.join() for user in users]
        if leader() == first:
            raise SetUpFailed("no other voter took the lead")

        time.sleep(10)
        until(lambda: not down(), 20)
        wrongly_down = down()
        began = time.time()
        saved, reply = sites.attempt("snapshot", "east:shop@later", timeout=45)
        snapshot = f"took {time.time() - began:.0f} s" if saved else f"failed ({reply})"
        return (
            saved and not wrongly_down,
            f"{victim} led and stalled, and {leader()[1]} leads; healthy nodes shown as down: {wrongly_down}; a snapshot of the flock on {host} {snapshot}",
        )
    finally:
        for mount in mounts:
            subprocess.run(["fsfreeze", "-u", mount], capture_output=True)
        sites.stop(*sites.nodes)
        for mount in mounts:
            subprocess.run(["umount", mount], capture_output=True)


require_root()
main(trial)
