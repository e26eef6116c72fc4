"""A flock that has moved away does not launch at a site that lost every `--dir` and is rebuilt from a backup older than the pairing.

The second machine is joined under its old name. With HOW=twice the site has one node, and the backup is restored once more.
In the control the machine gets a new name, or there is no second restore."""

import os
import re
import shutil

from partitioned_sites import ALL, get, put
from sites_by_hand import main
from verdict import need, until

TWICE = os.environ.get("HOW") == "twice"


def trial(sites, control):
    east = {"e1": ALL} if TWICE else {"e1": ALL, "e2": "host"}
    sites.site("east", east)
    sites.site("west", {"w1": ALL})
    sites.load("east", "shop", {"a": os.urandom(1 << 20)})
    sites.run("site", "backup", "east", "backup.json")
    sites.run("site", "pair", "east", "west")
    sites.run(
        "job", "wait", sites.run("move", "east:shop", "west", "--disks-only", "--detach")["job"]
    )
    sites.stop(*east)
    for name in east:
        shutil.rmtree(sites.home / name / "node")
    shutil.rmtree(sites.home / "e1/data/catalog")
    sites.run("site", "init", "east", "--force", "--backup", "backup.json", *sites.options("e1"))
    sites.start("e1")
    need(lambda: sites.status("east"), 60, "the restored catalog")
    if not TWICE:
        shutil.rmtree(sites.home / "e2/data")
        sites.run("node", "remove", "east", "e2", "--force")
        sites.join("east", "e3" if control else "e2", "host")
    elif not control:
        sites.stop("e1")
        sites.restore("e1", "backup.json")
        sites.start("e1")
    if not until(lambda: sites.run("launch", "east:shop", "--disks-only"), 40, 1):
        _, said = sites.attempt("launch", "east:shop", "--disks-only")
        return bool(re.search("may have moved away since|lives at site west", str(said))), str(said)
    for site in ("east", "west"):
        put(sites, f"{site}:shop", f"at {site}")
    return False, f"both confirm flushes: {[get(sites, f'{it}:shop') for it in ('east', 'west')]}"


main(trial)
