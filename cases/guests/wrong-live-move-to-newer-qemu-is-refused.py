"""A guest with two CPUs moves live to a newer QEMU, which emulates more of its processor. Once it has
been shown those features the older QEMU refuses it, in a message that names the processor.

In the control both hosts have the same QEMU."""

from cluster import cluster
from newer_qemu import newer_qemu, restart_hosts
from two_sites import attempt
from verdict import CONTROL, conclude


def check():
    with cluster("--nodes", 3, "--hosts", 1, "--rtt", "20ms") as c:
        restart_hosts(c, "east", cpu_model="Haswell-v4")
        restart_hosts(
            c, "west", cpu_model="Haswell-v4", **{} if CONTROL else {"qemu": newer_qemu()}
        )
        file = c.scratch / "f.toml"
        file.write_text(
            'name = "f"\n[[vm]]\nname = "vm"\ncpus = 2\nmemory = "128MiB"\n'
            'disks = [{ name = "root", size = "1MiB" }]\n'
        )
        c.run("import", file, "east")
        c.run("launch", "east:f")

        def move(here, there):
            moved, error = attempt(c, "move", f"{here}:f", there, "--live", "--max-pause", "30s")
            return error or attempt(c, "job", "wait", moved["job"])[1]

        if error := move("east", "west"):
            return False, error
        error = move("west", "east")
        is_right = error is None if CONTROL else "the processor differs" in str(error)
        return is_right, f"the other way it said {error}"


conclude(check)
