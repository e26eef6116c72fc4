"""A site that has given all that it has of a flock is not held up by holes that only a lost third site could fill.

The flock is salvaged at west, since east is lost for good. It moves on to north and is salvaged again while west is
down. West returns, and north fetches all that west has. In the control the second move needs no salvage."""

import os

from chained_sites import chain
from partitioned_sites import jobs_end
from salvaged import MIB, write
from sites_by_hand import Sites, main
from verdict import need, until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def missing(site: str) -> int:
        return s.run("show", f"{site}:shop")["missing_bytes"]

    truth = bytearray(os.urandom(16 * MIB))
    chain(s, "east", "west", "north")
    s.load("east", "shop", {"a": bytes(truth)})
    s.run("launch", "east:shop", "--disks-only")
    s.run("link", "cap", "east", "west", "200kbit")
    s.run("move", "east:shop", "west")
    s.stop("east1")
    need(lambda: s.run("salvage", "west:shop", "--force")["incomplete"], 30, "holes")
    s.run("site", "unpair", "west", "east", "--force")
    write(s, "west:shop", truth, 0, 8 * MIB)
    s.run("snapshot", "west:shop")
    lost = missing("west")

    s.run("link", "cap", "west", "north", "500kbit")
    s.run("move", "west:shop", "north")
    if not control:
        s.stop("west1")
        need(lambda: s.run("salvage", "north:shop", "--force")["incomplete"], 30, "more holes")
        s.start("west1")
        need(lambda: s.status("west"), 60, "west to start")
    s.run("link", "cap", "west", "north", "off")
    jobs_end(s, "west")
    need(lambda: missing("north") == lost, 60, "north to have all that west has")

    s.run("rm", "west:shop", "--yes")
    job = s.run("site", "evacuate", "west", "north", "--detach")["job"]
    until(lambda: s.run("job", "show", job)["ended"], 30)
    shown = s.run("job", "show", job)
    return shown["state"] == "done", (
        f"north lacks only the {lost} bytes that west lacked; "
        f"the evacuation is {shown['state']}: {shown['step']}"
    )


main(trial)
