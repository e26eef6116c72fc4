"""A project with a small quota cannot fill the site for others by importing and deleting faster than collection runs."""

from cluster import cluster, noise
from verdict import CONTROL, conclude

QUOTA_MIB, CAPACITY_MIB = 8, 96


def scenario():
    with cluster("--nodes", 1, "--hosts", 0, "--capacity", f"{CAPACITY_MIB}MiB") as c:
        c.run("project", "set", "east", "acme", "--disk", f"{QUOTA_MIB}MiB")
        file = c.scratch / "flock.toml"
        file.write_text(
            'name = "shop"\n[[vm]]\nname = "a"\ndisks = [{ name = "d", image = "d" }]\n'
        )

        def imports(project):
            noise(c.scratch / "d", QUOTA_MIB)
            return c.works("import", file, "east", "--project", project)

        rounds = 0
        while rounds < 2 * CAPACITY_MIB // QUOTA_MIB and imports("acme"):
            c.run("rm", "east:shop", "--yes", "--project", "acme")
            rounds += 1
            if CONTROL:
                c.run("gc", "east")
        stored = c.run("status", "east")["stored_bytes"] >> 20
        has_room = imports("other")
        return has_room, (
            f"{rounds} imports under a quota of {QUOTA_MIB} MiB left {stored} MiB; "
            f"another project can import: {has_room}"
        )


conclude(scenario)
