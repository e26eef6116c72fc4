# Expected to fail: see the README's known issues.
"""After a `stop` has failed, every URI of the launch works again, also that of a VM whose guest had
powered itself off before. With --control that guest is on, and obeys."""

import subprocess

from cluster import cluster
from hooks import set_hooks
from two_sites import make, uri
from verdict import CONTROL, SetUpFailed, conclude, need, until


def refusal(address):
    return subprocess.run(["qemu-img", "info", address], capture_output=True, text=True).stderr


def check():
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1) as c:
        make(c, vms=("a", "deaf"))
        set_hooks(
            c,
            c.nodes("east", "host")[0],
            start=f"#!/bin/sh\ntouch {c.scratch}/$2.on\n",
            stop=f"#!/bin/sh\n[ $2 = deaf ] || rm -f {c.scratch}/$2.on\n",
            status=f"#!/bin/sh\n[ -e {c.scratch}/$2.on ] && echo on || echo off\n",
        )
        need(lambda: c.works("launch", "east:shop", "--disks-only"), 60, "the launch")
        if not CONTROL:
            (c.scratch / "a.on").unlink()
        need(lambda: not refusal(uri(c, "east:shop")), 0, "the disk to open")
        if c.works("stop", "east:shop", "--timeout", "2s"):
            raise SetUpFailed("the stop succeeded")
        address = uri(c, "east:shop")
        if not address or until(lambda: not refusal(address), 8, 0.5):
            return True, "`show` gives no URI that refuses"
        return False, f"the stop failed 8 s ago, and {refusal(address).splitlines()[-1]}"


conclude(check)
