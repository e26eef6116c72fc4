"""Small flocks at sites made by hand, and what a failover from east makes of them."""

import os
from contextlib import suppress
from typing import Any

from cluster import Cluster, uris
from nbd import NbdError
from partitioned_sites import put, text_of
from sites_by_hand import Sites
from verdict import need

FAILOVER = ("site", "failover", "east", "west", "--force")


def copied(sites: Sites, flock: str, vms: tuple[str, ...] = ("vm",), launch: bool = True) -> None:
    sites.load("east", flock, {vm: os.urandom(1 << 20) for vm in vms})
    if launch:
        sites.run("launch", f"east:{flock}", "--disks-only")
    sites.run("copy", f"east:{flock}", "west")


def delete_at_home(sites: Sites, flock: str) -> None:
    sites.run("stop", f"east:{flock}")
    sites.run("rm", f"east:{flock}", "--yes")
    need(lambda: sites.run("show", f"west:{flock}")["deleted_at_home"], 60, "west to hear of it")


def run_plan(sites: Sites | Cluster, *command: str) -> Any:
    """Its report, however it ends."""
    job = sites.run(*command, "--detach")["job"]
    need(lambda: sites.run("job", "show", job)["ended"], 180, "the plan to end", 0.3)
    return sites.run("job", "show", job)


def served(sites: Sites | Cluster, flock: str) -> list[str]:
    return sorted(vm for (vm, _), uri in uris(sites.run("show", flock)).items() if uri)


def confirms(sites: Sites, site: str) -> bool:
    """Whether that site confirms a write to the flock `shop`."""
    with suppress(NbdError, OSError):
        if served(sites, f"{site}:shop"):
            put(sites, f"{site}:shop", f"written at {site}")
            return True
    return False


def kept_when_fenced(sites: Sites, site: str) -> str:
    """Waits for that site to give `shop` up, and returns the text that it has saved."""

    def saved() -> list[str]:
        names = (it["name"] for it in sites.run("show", f"{site}:shop")["snapshots"])
        return [name for name in names if name.startswith("fenced-")]

    (name,) = need(saved, 120, f"{site} to give way")
    return text_of(sites.export(f"{site}:shop@{name}")["vm"])
