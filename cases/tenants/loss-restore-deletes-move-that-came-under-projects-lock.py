"""A project's lock keeps the snapshot that a move brought, though a restored backup has the move as under way.

In the control the backup is taken once the move is done."""

import os

from chained_sites import chain
from partitioned_sites import jobs_end
from passed_on_holes import cap, restore
from sites_by_hand import Sites, main
from verdict import need, until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    images = {"a": os.urandom(16 << 20)}
    chain(s, "east", "west")
    s.run("project", "set", "west", "default", "--lock", "1h")
    s.load("east", "shop", images)
    cap(s, "east", "west", "100kbit")
    job = s.run("move", "east:shop", "west", "--when", "complete", "--disks-only", "--detach")[
        "job"
    ]
    need(lambda: s.run("show", "west:shop")["arriving"], 60, "the move to begin")
    s.run("site", "backup", "west", "backup.json")
    cap(s, "east", "west", "off")
    s.run("job", "wait", job)
    jobs_end(s, "west")
    (locked,) = [it["name"] for it in s.run("show", "west:shop")["snapshots"] if it["locked_until"]]
    if control:
        s.run("site", "backup", "west", "backup.json")
    restore(s, "west", "backup.json")
    jobs_end(s, "west", 90)
    if not (got := until(lambda: s.export(f"west:shop@{locked}", timeout=20), 30, 1)):
        return False, f"{locked} was locked, and is gone: {s.attempt('show', 'west:shop')[1]}"
    is_deleted, said = s.attempt("rm", f"west:shop@{locked}", "--yes")
    return got == images and not is_deleted, f"it was exported, and `rm` says {said}"


main(trial)
