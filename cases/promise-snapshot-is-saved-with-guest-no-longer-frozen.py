# Expected to fail: see the README's known issues.
"""With `freeze`, a snapshot is cut only while all such guests are frozen. Here one guest reboots once it
is frozen, as under a watchdog, while the other's agent is still flushing. The snapshot must fail, or
hold a clean file system. With --control that guest stays frozen."""

import struct
from concurrent.futures import ThreadPoolExecutor

from cluster import cluster
from real_guests import console, load, vm
from verdict import CONTROL, SetUpFailed, conclude, need

UP = "until [ -e /dev/vport*p1 ] && pidof qemu-ga; do sleep 0.1; done"
WATCHDOG = """[ $(cat /mnt/boots) = 1 ] || exit
until [ -e /run/qga.state.isfrozen ]; do sleep 0.1; done; sleep 1; reboot -nf"""
SLOW = f"""{UP}; killall -9 qemu-ga; sleep 1; echo AGENT-UP
exec qemu-ga --path /dev/vport*p1 --statedir /run --pidfile /run/second.pid -F/flush"""
FLUSH = b"#!/bin/sh\n[ $1 = thaw ] || sleep 15\n"
NEEDS_RECOVERY = 4  # ext4 clears this feature while it is frozen.


def check():
    with cluster("--nodes", 1, "--hosts", 1, "--link-nodes", 1, "--cache", "64MiB") as c:
        quick = f"{UP}; sleep 1; echo AGENT-UP\n" + ("" if CONTROL else WATCHDOG)
        frozen = dict(agent=True, more="freeze = true")
        with ThreadPoolExecutor() as pool:
            web = pool.submit(vm, c.scratch, "web", script=quick, **frozen)
            db = pool.submit(vm, c.scratch, "db", script=SLOW, files={"flush": FLUSH}, **frozen)
        load(c, "east", "f", web.result(), db.result())
        c.run("launch", "east:f")
        said = {name: console(c, "east:f", name) for name in ("web", "db")}
        for words in "FLOCK-READY", "AGENT-UP":
            need(lambda w=words: all(w in it() for it in said.values()), 120, "the guests")

        if not c.works("snapshot", "east:f@clean"):
            if CONTROL:
                raise SetUpFailed("the snapshot failed")
            return True, "no cut was saved"
        c.run("export", "east:f@clean", c.scratch / "out", "--vm", "web")
        with open(c.scratch / "out/web/root.raw", "rb") as image:
            (features,) = struct.unpack_from("<I", image.read(2048), 1024 + 0x60)
        if features & NEEDS_RECOVERY:
            return False, "the snapshot succeeded, though web had rebooted: its ext4 needs recovery"
        if not CONTROL and "FLOCK-READY boot 2" not in said["web"]():
            raise SetUpFailed("the guest did not boot again in time")
        return True, "the snapshot has a clean file system"


conclude(check)
