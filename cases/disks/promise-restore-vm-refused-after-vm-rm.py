"""`restore --vm` sets a VM back to a snapshot, also if a VM that it then started after has been removed since."""

from client_tools import SMALL, attempt
from cluster import cluster
from verdict import CONTROL, conclude


def check():
    with cluster(*SMALL) as c:

        def entry(name, after=""):
            return f'[[vm]]\nname = "{name}"\nafter = [{after}]\ndisks = [{{ name = "root", size = "8MiB" }}]\n'

        file = c.scratch / "f.toml"
        file.write_text(
            'name = "f"\n'
            + entry("db")
            + entry("cache")
            + entry("web", '"db"' if CONTROL else '"db", "cache"')
        )
        c.run("import", file, "east", "--snapshot", "monday")
        c.run("launch", "east:f", "--disks-only")
        c.run("vm", "rm", "east:f", "cache", "--yes")
        c.run("stop", "east:f", "--vm", "web")
        status, reply = attempt(c, "restore", "east:f@monday", "--vm", "web")
        count = len(c.run("show", "east:f")["snapshots"])
        return (
            status == 0,
            f"`restore --vm web` exited {status}: {reply.get('error')}; the flock has {count} snapshots",
        )


conclude(check)
