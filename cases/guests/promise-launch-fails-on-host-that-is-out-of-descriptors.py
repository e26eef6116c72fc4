"""A launch takes its VMs from a host that has just run out of descriptors, and `status` names that host.

In the control the host keeps its limit."""

import resource

from sites_by_hand import main
from verdict import until


def trial(s, control):
    s.site("east", {"e": "catalog,link,storage", "h1": "host", "h2": "host"})
    for flock in "first", "f":
        s.load("east", flock, {f"vm{n}": b"x" * 4096 for n in range(8)})
    s.run("launch", "east:first", "--disks-only")
    if not control:
        resource.prlimit(s.nodes["h1"]["process"].pid, resource.RLIMIT_NOFILE, (3, 3))
    is_launched, said = s.attempt("launch", "east:f", "--disks-only")
    if control or not is_launched:
        return is_launched, "it was launched" if is_launched else said
    hosts = {vm["host"] for vm in said["vms"]}
    is_named = until(lambda: "h1 takes no more VMs" in str(s.status("east")["problems"]), 30)
    return hosts == {"h2"} and bool(is_named), f"on {hosts}; {s.status('east')['problems']}"


main(trial)
