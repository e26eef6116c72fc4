# Expected to fail: see the README's known issues.
"""After a restore and until `gc`, a schedule prunes no snapshot from before it, also while its flock awaits confirmation.

The schedule has no standby, and is told to keep more after the backup. The control restores nothing."""

import os

from sites_by_hand import main
from verdict import need


def trial(s, control):
    def snapshots():
        return {it["name"] for it in s.run("ls", "east:f")["snapshots"]}

    def await_a_cut():
        before = need(snapshots, 60, "a list")
        need(lambda: snapshots() - before, 60, "a scheduled snapshot")

    s.site("east", {"e1": "catalog,link,storage"})
    s.load("east", "f", {"vm": os.urandom(1 << 16)})
    s.run("protect", "east:f", "--every", "2s", "--keep-last", "1")
    await_a_cut(), await_a_cut()
    s.run("site", "backup", "east", "backup")
    in_backup = snapshots()
    s.run("protect", "east:f", "--every", "2s", "--keep-last", "100")
    oldest = min((in_backup & snapshots()) - {"one"})

    s.stop("e1")
    if not control:
        s.restore("e1", s.home / "backup")
    s.start("e1")
    await_a_cut()
    is_kept = oldest in snapshots()
    return is_kept, f"{oldest}, which the backup and the old catalog both had, is kept: {is_kept}"


main(trial)
