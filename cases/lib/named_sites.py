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


def nameless(sites: NamedSites) -> list[str]:
    """The nodes whose host names `status` says are gone."""
    problems = sites.status("east")["problems"]
    return [name for it in problems if "DNS" in it for name in it.split(": ")[0].split(", ")]


def judge_lost_names(sites: NamedSites, gone: list[str], restarted: str) -> tuple[bool, str]:
    """Nodes whose names are `gone` are named, and count as up for exactly as long as they can be reached."""

    def saw():
        return f"down: {sites.down('east')}; the problems are {sites.status('east')['problems']}"

    # This ends the old connections. `healthy` then shows that e1 has reached each storage node anew.
    sites.stop(restarted, "e1")
    for name in restarted, "e1":
        sites.start(name)
    if not until(lambda: sites.status("east")["healthy"] and nameless(sites) == gone, 40, 1):
        return False, saw()
    sites.load("east", "later", {"a": os.urandom(8 << 20)})
    if not until(lambda: sites.run("verify", "east:later@one")["copies_min"] == 3, 40, 1):
        return False, "new data lacks copies"
    if not (collected := sites.attempt("gc", "east", timeout=120))[0]:
        return collected

    # Only new connections are lost, so the nodes' heartbeats would go on.
    ports = [sites.nodes[name]["address"].split(":")[1] for name in gone]
    rules = "".join(f"tcp dport {port} tcp flags syn / syn,ack drop\n" for port in ports)
    table = (
        f"table inet shut {{\n chain out {{\n type filter hook output priority 0\n{rules}}}\n}}\n"
    )
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    if not until(lambda: sites.down("east") == gone, 40, 1):
        return False, f"with their ports shut, {saw()}"
    if not (collected := sites.attempt("gc", "east", timeout=120))[0]:
        return collected

    subprocess.run(["nft", "delete", "table", "inet", "shut"], check=True)
    sites.resolve_only(sites.named)
    return bool(until(lambda: sites.status("east")["state"] == "ok", 60, 1)), saw()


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
