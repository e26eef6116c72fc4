"""A site whose nodes have host names works on over its open connections while those names do not resolve, as 0.6.0 does.

Needs root."""

import os
import subprocess

from sites_by_hand import Sites, main
from verdict import enter_namespace, need, until

NO_NAMES = "127.0.0.1 localhost\n"


class NamedSites(Sites):
    """The names are in an /etc/hosts of the case's own."""

    def __init__(self, program=None):
        super().__init__(program)
        self.hosts = self.home / "hosts"
        self.hosts.write_text(NO_NAMES + "".join(f"127.0.0.1 n{n}.example\n" for n in range(9)))
        subprocess.run(["mount", "--bind", self.hosts, "/etc/hosts"], check=True)

    def describe(self, site, name, roles, **more):
        super().describe(site, name, roles, **more)
        n = len(self.nodes)
        self.nodes[name]["address"] = f"n{n}.example:{7400 + 10 * n}"
        if "link" in roles:  # So that the command line needs no name.
            self.nodes[name]["more"] = ["--api-address", f"127.0.0.1:{7401 + 10 * n}"]

    def list_urls(self, site):
        pass


def trial(sites, control):
    def restart_flock():
        sites.run("launch", "east:shop", "--disks-only", timeout=20)
        return sites.run("stop", "east:shop", timeout=20)

    def down():
        return [node["name"] for node in sites.status("east")["nodes"] if not node["up"]]

    store = "catalog,storage"
    sites.site("east", {"e1": "catalog,link,storage", "e2": store, "e3": store, "h1": "host"})
    sites.load("east", "shop", {"a": os.urandom(8 << 20)})
    need(restart_flock, 30, "a launch")
    if not control:
        sites.hosts.write_text(NO_NAMES)
    # A node has itself dialled every 10 s, and gives up 2 s after a failure.
    until(lambda: "h1" in down() and len(down()) > 2, 25, 1)
    state, gone = sites.status("east")["state"], down()
    launched, said = sites.attempt("launch", "east:shop", "--disks-only", timeout=30)
    return launched and state == "ok", (
        f"every node runs; status is {state} with {gone} down; launch: {launched or said}"
    )


enter_namespace()
main(trial, kind=NamedSites)
