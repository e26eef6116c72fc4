# Expected to fail
"""A move ends, either way, if its destination is restored from a backup of the move's earlier round.

In the control the destination is only restarted."""

import os

from partitioned_sites import connect
from sites_by_hand import main
from verdict import need, until


def trial(s, control):
    s.found_pair()
    s.load("east", "shop", {"a": os.urandom(8 << 20)})
    s.run("launch", "east:shop", "--disks-only")
    s.run("link", "cap", "east", "west", "8mbit")
    job = s.run("move", "east:shop", "west", "--force", "--when", "complete", "--detach")["job"]

    def arriving():
        is_known, flock = s.attempt("show", "west:shop")
        return {it["name"] for it in flock["arriving"]} if is_known else set()

    need(arriving, 30, "the first round")
    first = arriving()
    s.run("site", "backup", "west", "backup.json")
    disk = connect(s, "east:shop")
    disk.write(0, os.urandom(4 << 20))
    disk.flush()
    disk.close()
    need(lambda: arriving() - first, 60, "the second round")
    sent = s.run("job", "show", job)["link_bytes"]
    need(
        lambda: s.run("job", "show", job)["link_bytes"] > max(sent, 9 << 20), 30, "its first report"
    )

    s.stop("w1")
    if not control:
        s.restore("w1", s.home / "backup.json")
    s.start("w1")
    s.run("link", "cap", "east", "west", "off")
    has_ended = until(lambda: s.run("job", "show", job)["ended"], 40)
    shown = s.run("job", "show", job)
    states = [s.status(site)["state"] for site in ("east", "west")]
    vms = [vm.get("state") for vm in s.run("show", "east:shop")["vms"]]
    return (
        has_ended,
        f"{[shown[key] for key in ('state', 'step', 'error')]}, sites {states}, VMs at east {vms}",
    )


main(trial)
