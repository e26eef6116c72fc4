"""A guest with two CPUs moves live to a newer QEMU, which emulates more of its processor. One that
has been shown those features is refused by the older QEMU, in a message that names the processor.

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

        def move(here, there):
            file = c.scratch / "f.toml"
            file.write_text(
                f'name = "of-{here}"\n[[vm]]\nname = "vm"\ncpus = 2\nmemory = "128MiB"\n'
                'disks = [{ name = "root", size = "1MiB" }]\n'
            )
            c.run("import", file, here)
            c.run("launch", f"{here}:of-{here}")
            return attempt(c, "move", f"{here}:of-{here}", there, "--live", "--max-pause", "30s")[1]

        if error := move("east", "west"):
            return False, error
        error = move("west", "east")
        is_right = error is None if CONTROL else "the processor differs" in str(error)
        return is_right, f"the other way it said {error}"


conclude(check)
