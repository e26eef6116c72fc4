"""A hypervisor that outlived `stop --force` cannot write to the next launch, also when its machine now has another name that the last release knew."""

import os
import shutil

from cluster import binary, uris
from last_release import last_release
from nbd import Disk
from reconnecting_qemu import Hypervisor
from sites_by_hand import main
from verdict import need

OLD = last_release()


def trial(s, control):
    def launch(flock):
        return uris(s.run("launch", f"east:{flock}", "--disks-only"))["v", "root"]

    def leave(name, flock):
        """The host is given up while a hypervisor on it has the flock."""
        s.load("east", flock, {"v": os.urandom(1 << 20)})
        hypervisors.append(Hypervisor(need(lambda: launch(flock), 60, "a host")))
        need(lambda: hypervisors[-1].write(1), 0, "the first hypervisor's write")
        s.stop(name)
        s.run("stop", f"east:{flock}", "--force")
        s.run("node", "remove", "east", name, "--force")

    def join_on(machine, name):
        """Another node, with the run folder of the first that this machine was."""
        shutil.rmtree(s.home / name, ignore_errors=True)
        if name not in s.nodes:
            s.describe("east", name, "host")
        run = s.home / (name if control else machine) / "r"
        words = [run if word == s.home / name / "r" else word for word in s.options(name)]
        s.run("node", "join", "--token", s.token("east"), *words)
        s.start(name)

    def admits(flock):
        s.settle("east")
        new = Disk(need(lambda: launch(flock), 60, "a host"))
        new.write(0, b"\2" * 4096)
        new.flush()
        return hypervisors[-1].write(3) or new.read(0, 4096) != b"\2" * 4096

    hypervisors = []
    try:
        s.site("east", {"e1": "catalog,link,storage", "h1": "host", "h3": "host"})
        s.stop("h3")
        s.run("node", "remove", "east", "h3", "--force")
        leave("h1", "before")
        join_on("h1", "h2")
        s.settle("east")
        s.stop("e1", "h2")
        s.program = binary()
        s.start("e1")
        s.start("h2")
        if admits("before"):
            return False, "a QEMU of h1 got into a launch on h2, which its machine had become"
        # Now it takes the name of another machine, which left before the upgrade.
        leave("h2", "after")
        join_on("h1", "h3")
        if admits("after"):
            return False, "a QEMU of h2 got into a launch on h3, which its machine had become"
        return True, "the fenced QEMU was kept out of the next launch"
    finally:
        for hypervisor in hypervisors:
            hypervisor.close()


main(trial, OLD)
