"""A storage node whose name alone no longer resolves cannot be reached, so it counts as down and collection goes on without it.

Needs root."""

import os
import subprocess

from sites_by_hand import Sites, main
from verdict import enter_namespace, need, until


def hosts_without(gone):
    names = "".join(f"127.0.0.1 n{n}.example\n" for n in range(9) if n != gone)
    return "127.0.0.1 localhost\n" + names


class NamedSites(Sites):
    """The names are in an /etc/hosts of the case's own."""

    def __init__(self, program=None):
        super().__init__(program)
        self.hosts = self.home / "hosts"
        self.hosts.write_text(hosts_without(None))
        subprocess.run(["mount", "--bind", self.hosts, "/etc/hosts"], check=True)

    def describe(self, site, name, roles, **more):
        super().describe(site, name, roles, **more)
        n = len(self.nodes)
        self.nodes[name]["address"] = f"n{n}.example:{7400 + 10 * n}"
        if "link" in roles:  # So that the command line needs no name.
            self.nodes[name]["more"] = ["--api-address", f"127.0.0.1:{7401 + 10 * n}"]

    def list_urls(self, site):
        pass


def trial(sites, control):  # In the control every name resolves.
    def down():
        return [node["name"] for node in sites.status("east")["nodes"] if not node["up"]]

    store = "catalog,storage"
    nodes = {"e1": "catalog,link,storage", "e2": store, "e3": store, "e4": "storage"}
    sites.site("east", {**nodes, "e5": "storage"})
    sites.load("east", "shop", {"a": os.urandom(32 << 20)})
    if not control:
        sites.hosts.write_text(hosts_without(5))
    sites.stop("e4")  # Any restart ends the old connections.
    sites.start("e4")
    need(lambda: "e4" not in down(), 30, "the restart")
    until(lambda: control or "e5" in down(), 40, 1)
    gone, status = down(), sites.status("east")
    collected, said = sites.attempt("gc", "east", timeout=120)
    return gone == ["e5"] * (not control) and collected, (
        f"down: {gone}; status is {status['state']} {status['problems']}; gc: {said}"
    )


enter_namespace()
main(trial, kind=NamedSites)
