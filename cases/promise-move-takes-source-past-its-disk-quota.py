# Expected to fail: see the README's known issues.
"""A project does not get past `--disk` at a site by moving flocks away from it."""

from api_calls import as_project, must
from cluster import cluster, noise
from verdict import CONTROL, conclude

QUOTA_MIB, DISK_MIB = 10, 8


def trial():  # In the control no disk is made smaller.
    with cluster("--nodes", 1, "--hosts", 1, "--link-nodes", 1, "--rtt", "5ms") as c:
        acme, flocks = as_project(c, "acme"), []
        c.run("project", "set", "east", "acme", "--disk", f"{QUOTA_MIB}MiB")
        for name in "a", "b", "c":
            file = c.flock_file("east", name, {"db": {"d": noise(c.scratch / "d.raw", DISK_MIB)}})
            if acme("import", file, "east")[0] == 0:
                flocks.append(name)
                if not CONTROL:
                    must(acme("disk", "resize", f"east:{name}", "db", "d", "1MiB", "--yes"))
        moved = [
            name
            for name in flocks
            if acme("move", f"east:{name}", "west", "--keep-stopped")[0] == 0
        ]
        used = must(acme("project", "ls", "east"))["projects"][0]["usage"]["disk_bytes"] >> 20
        return used <= QUOTA_MIB, (
            f"after moving {moved} away, acme uses {used} MiB of its {QUOTA_MIB} at east"
        )


conclude(trial)
