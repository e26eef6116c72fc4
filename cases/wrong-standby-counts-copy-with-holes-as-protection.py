# Expected to fail: see the README's known issues.
"""The copy that a standby reports as its protection is complete.

A clone is started from a scheduled copy that is still arriving. The home is lost, and the operator
salvages the clone. The standby still has an earlier copy that is whole. The control leaves out the
salvage."""

import os

from salvaged import MIB, write
from sites_by_hand import main
from verdict import need

SIZE = 12 * MIB


def trial(s, control):
    first = os.urandom(SIZE)
    s.found_pair()
    s.load("east", "shop", {"a": first})
    s.run("launch", "east:shop", "--disks-only")
    s.run("protect", "east:shop", "west", "--every", "3s")
    need(lambda: s.run("show", "west:shop")["snapshots"], 60, "the first copy")
    s.run("link", "cap", "east", "west", "200kbit")
    write(s, "east:shop", bytearray(first), 0, SIZE)

    def slow_copy():
        jobs = s.run("job", "ls", "west")["jobs"]
        return [it["snapshot"] for it in jobs if not it["ended"] and it["link_bytes"] > 50_000]

    (sent,) = need(slow_copy, 60, "the next copy to begin")
    s.run("launch", f"west:shop@{sent}", "--as", "twin", "--disks-only")
    s.stop("e1")
    if not control:
        s.run("salvage", "west:twin", "--force")

    shown = s.run("show", "west:shop")
    holes = {it["name"]: it["missing_bytes"] for it in shown["snapshots"]}
    need(lambda: 0 in holes.values(), 0, "an earlier copy that is whole")
    copy, unready = shown["protection"], s.status("west")["unready"]
    missing = holes.get(copy["snapshot"], 0)
    return not missing or bool(copy["error"] or unready), (
        f"west reports {copy['snapshot']}, {copy['age_s']} s old, which lacks {missing} of {SIZE} "
        f"bytes; error: {copy['error']}, unready: {unready}"
    )


main(trial)
