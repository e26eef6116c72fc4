"""Sites whose nodes have host names, in an /etc/hosts of the case's own. Needs a mount namespace."""

import os
import subprocess

from sites_by_hand import Sites
from verdict import until


class NamedSites(Sites):
    """Nodes are numbered from 1, in the order in which they join."""

    named = range(9)

    def __init__(self, program=None):
        super().__init__(program)
        self.hosts = self.home / "hosts"
        self.resolve_only(self.named)
        subprocess.run(["mount", "--bind", self.hosts, "/etc/hosts"], check=True)

    def resolve_only(self, numbers):
        names = "".join(f"127.0.0.1 n{n}.example\n" for n in numbers)
        self.hosts.write_text("127.0.0.1 localhost\n" + names)

    def describe(self, site, name, roles, **more):
        super().describe(site, name, roles, **more)
        n = len(self.nodes)
        host = f"n{n}.example" if n in self.named else "127.0.0.1"
        self.nodes[name]["address"] = f"{host}:{7400 + 10 * n}"
        if "link" in roles:  # So that the command line needs no name.
            self.nodes[name]["more"] = ["--api-address", f"127.0.0.1:{7401 + 10 * n}"]

    def list_urls(self, site):
        pass

    def down(self, site):
        return [node["name"] for node in self.status(site)["nodes"] if not node["up"]]


def judge_outage(sites: NamedSites, is_out: bool) -> tuple[bool, str]:
    """While no name resolves, no node of east may count as down, and a flock must launch."""
    sites.load("east", "shop", {"a": os.urandom(1 << 20)})
    sites.run("launch", "east:shop", "--disks-only")
    sites.run("stop", "east:shop")
    if is_out:
        sites.resolve_only([])
    gone = until(lambda: sites.down("east"), 25, 1)
    launched, said = sites.attempt("launch", "east:shop", "--disks-only", timeout=30)
    return launched and not gone, f"every node runs; down: {gone}; launch: {launched or said}"
