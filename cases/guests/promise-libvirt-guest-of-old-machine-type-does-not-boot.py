"""The packaged hooks start a domain that has kept an old machine type.

QEMU has no generation id for such a machine, and the flock's cannot be turned off. The control has
a machine that can have one, and its guest gets it."""

import subprocess

import own_libvirt
from client_tools import attempt
from cluster import cluster
from own_libvirt import Libvirt
from real_guests import kill_qemus, load, vm
from verdict import CONTROL, conclude, need, skip

MACHINE = "pc" if CONTROL else "pc-i440fx-2.4"


def check():
    if MACHINE not in subprocess.check_output(["qemu-system-x86_64", "-M", "help"], text=True):
        skip(f"this QEMU has no {MACHINE}")
    own_libvirt.DOMAIN = own_libvirt.DOMAIN.replace("q35", MACHINE)
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB") as c:
        load(c, "east", "f", vm(c.scratch, "a"))
        virt = Libvirt(c, c.nodes("east", "host")[0], "f", ["a"])
        try:
            need(lambda: c.run("status", "east")["healthy"], 60, "the host")
            status, said = attempt(c, "launch", "east:f", "--disks-only")
            if status:
                return False, f"the launch failed: ...{said['error'][-260:]}"
            need(lambda: "boot 1" in virt.console("a"), 120, "the guest")
            has_id = "<genid>" in virt.virsh("dumpxml", "default:f:a").stdout
            return has_id == CONTROL, f"the guest booted; it has a generation id: {has_id}"
        finally:
            kill_qemus(c)
            virt.close()


conclude(check)
