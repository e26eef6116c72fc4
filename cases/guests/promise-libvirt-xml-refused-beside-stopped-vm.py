"""`libvirt SITE:FLOCK` prints the XML of the VMs that are served, also while another is stopped."""

import os

from partitioned_sites import ALL
from sites_by_hand import main


def trial(sites, control):  # In the control no VM is stopped.
    sites.site("east", {"e1": ALL})
    sites.load("east", "shop", {vm: os.urandom(1 << 20) for vm in ("db", "retired")})
    sites.run("launch", "east:shop", "--disks-only")
    if not control:
        sites.run("stop", "east:shop", "--vm", "retired")
    worked, said = sites.attempt("libvirt", "east:shop")
    return worked and "db" in said["vms"], f"`libvirt` said: {said!s:.200}"


main(trial)
