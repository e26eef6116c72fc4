"""A move of `shop` from east to west, one of whose sites goes back to a backup of its first round."""

import os

from partitioned_sites import connect
from verdict import need, until


def arriving(s) -> set[str]:
    is_known, flock = s.attempt("show", "west:shop")
    return {it["name"] for it in flock["arriving"]} if is_known else set()


def ends_after_restore(s, control: bool, site: str, node: str) -> tuple[bool, str]:
    """In the control the site is only restarted."""
    s.found_pair()
    s.load("east", "shop", {"a": os.urandom(8 << 20)})
    s.run("launch", "east:shop", "--disks-only")
    s.run("link", "cap", "east", "west", "8mbit")
    job = s.run("move", "east:shop", "west", "--force", "--when", "complete", "--detach")["job"]
    first = need(lambda: arriving(s), 30, "the first round")
    s.run("site", "backup", site, "backup.json")
    disk = connect(s, "east:shop")
    disk.write(0, os.urandom(4 << 20))
    disk.flush()
    disk.close()
    need(lambda: arriving(s) - first, 60, "the second round")
    sent = s.run("job", "show", job)["link_bytes"]
    need(
        lambda: s.run("job", "show", job)["link_bytes"] > max(sent, 9 << 20), 30, "its first report"
    )

    s.stop(node)
    if not control:
        s.restore(node, s.home / "backup.json")
    s.start(node)
    s.run("link", "cap", "east", "west", "off")
    has_ended = until(lambda: s.run("job", "show", job)["ended"], 40)
    shown = s.run("job", "show", job)
    states = [s.status(site)["state"] for site in ("east", "west")]
    vms = [vm.get("state") for vm in s.run("show", "east:shop")["vms"]]
    return (
        has_ended,
        f"{[shown[key] for key in ('state', 'step', 'error')]}, sites {states}, VMs at east {vms}",
    )
