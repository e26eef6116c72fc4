"""When a host is lost, `launch` starts its VMs elsewhere, also if the flock has a schedule with a short interval."""

import os
import signal

from arriving_with_link_cut import outcome
from cluster import cluster
from two_sites import jobs, make
from verdict import CONTROL, conclude, need


def check():  # In the control a snapshot fails before the next is due.
    with cluster("--nodes", 3, "--hosts", 2, "--link-nodes", 1, "--rtt", "10ms") as c:

        def steps(kind):
            return [job["step"] for job in jobs(c, "east") if job["kind"] == kind]

        make(c, mib=1)
        name = c.run("launch", "east:shop", "--disks-only")["vms"][0]["host"]
        host = next(node for node in c.nodes("east", "host") if node["name"] == name)
        c.run("protect", "east:shop", "west", "--every", "20s" if CONTROL else "5s")
        os.kill(host["pid"], signal.SIGSTOP)  # As silent as a machine that has lost power.
        try:
            need(lambda: "failed" in steps("snapshot"), 60, "a scheduled snapshot to fail")
            launch, launching = outcome(c, 60, "launch", "east:shop", "--disks-only")
            saw = f"{launching} {steps('launch')}, beside {len(steps('snapshot'))} snapshot jobs"
        finally:
            c.kill(host)
        return launch == "done", saw


conclude(check)
