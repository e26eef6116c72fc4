# Expected to fail: see the known issues in the README.
"""Repeating `node join` with a new address changes nothing until that node's next start, so the site goes on working."""

import os
import time

from sites_by_hand import main


def trial(sites, control):
    rest = "catalog,storage"
    sites.site("east", {"e1": "catalog,link,storage", "e2": rest, "e3": rest})
    images = {"a": os.urandom(2 << 20)}
    sites.load("east", "shop", images)
    token = sites.token("east")
    # A playbook's first task, on each node. Its second would restart them one at a time.
    for name in ("e2", "e3"):
        host, port = sites.nodes[name]["address"].split(":")
        sites.nodes[name]["address"] = f"{host}:{int(port) + (0 if control else 10)}"
        done, said = sites.attempt("node", "join", "--token", token, *sites.options(name))
        print(name, said)
        if not done and "running" in said:
            return True, f"refused: {said}"
        time.sleep(3)
    time.sleep(5)
    done, said = sites.attempt("snapshot", "east:shop@two", timeout=80)
    if done:
        return True, "the site works while the nodes await their restart"
    return False, f"with no node stopped, the site is down: {said}"


main(trial)
