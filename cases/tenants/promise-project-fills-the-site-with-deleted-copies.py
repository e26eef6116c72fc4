"""A project with a small quota cannot fill a site by copying to it and deleting faster than collection runs."""

from cluster import cluster, noise
from verdict import CONTROL, conclude

QUOTA_MIB, CAPACITY_MIB = 8, 96
ACME = "--project", "acme"


def scenario():
    with cluster("--nodes", 1, "--hosts", 0, "--capacity", f"{CAPACITY_MIB}MiB") as c:
        c.run("project", "set", "west", "acme", "--disk", f"{QUOTA_MIB}MiB")
        file = c.scratch / "flock.toml"
        file.write_text(
            'name = "shop"\n[[vm]]\nname = "a"\ndisks = [{ name = "d", image = "d" }]\n'
        )
        for _ in range(2 * CAPACITY_MIB // QUOTA_MIB):
            noise(c.scratch / "d", QUOTA_MIB)
            c.run("import", file, "east", *ACME)
            if not c.works("copy", "east:shop", "west", *ACME):
                break
            for site in "east", "west":
                c.run("rm", f"{site}:shop", "--yes", *ACME)
                if CONTROL or site == "east":
                    c.run("gc", site)
        has_room = c.works("import", file, "west", "--project", "other")
        return has_room, f"another project can import: {has_room}"


conclude(scenario)
