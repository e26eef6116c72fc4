"""A move that cannot reach its hand-over leaves the flock running at the source.

East's `status` has named the dead node before the move begins. In the control that node runs."""

import os

from sites_by_hand import Sites, main
from verdict import need, until

ALL = "catalog,link,storage,host"


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def is_served(site: str) -> bool:
        vms = s.run("show", f"{site}:shop")["vms"]
        return any(disk["nbd_uri"] for vm in vms for disk in vm["disks"])

    def is_settled() -> bool:
        return is_served("west") or (s.run("job", "show", job)["ended"] and is_served("east"))

    s.site("east", {"e1": ALL, "e2": "storage"})
    s.site("west", {"w1": ALL})
    s.run("site", "pair", "east", "west")
    s.load("east", "shop", {"vm": os.urandom(1 << 20)})
    s.run("copy", "east:shop@one", "west")
    s.run("launch", "east:shop", "--disks-only")
    if not control:
        s.stop("e2")
        need(lambda: not all(it["up"] for it in s.status("east")["nodes"]), 60, "e2 to be down")
    has_begun, reply = s.attempt("move", "east:shop", "west", "--disks-only", "--detach")
    if not has_begun:
        return not control and is_served("east"), f"the move is refused: {reply}"
    job = reply["job"]
    if until(is_settled, 60, 0.5) or is_served("east"):
        return True, "the flock is served"
    shown = s.run("job", "show", job)
    return False, f"served at neither site; the job is at `{shown['step']}`: {shown['error']}"


main(trial)
