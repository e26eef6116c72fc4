"""A flock that comes from a catalog's backup can be set back while a node is given up, and yet a flushed write to part of a block that only that node has is kept.

Needs cc. The quota has no room for more disks. PROMOTE=1 sets it back with `promote`. In the control the node returns first."""

import os

from given_up import write_over_last_copy
from partitioned_sites import ALL
from sites_by_hand import main
from verdict import need

STORES, PROMOTE = ["s1", "s2", "s3", "s4"], "PROMOTE" in os.environ


def trial(s, control):
    images = {vm: bytearray(os.urandom(2 << 20)) for vm in ("a", "b")}
    s.site("east", {"head": "catalog,link,host", **dict.fromkeys(STORES, "storage")})
    if PROMOTE:  # With its partner silent, the flock is never confirmed.
        s.site("west", {"w": ALL})
        s.run("site", "pair", "east", "west")
        s.stop("w")
    s.load("east", "f", images)
    s.run("project", "set", "east", "default", "--disk", "4MiB")
    keeper = write_over_last_copy(s, STORES, images)
    s.run("site", "backup", "east", "backup.json")
    s.stop("head"), s.restore("head", "backup.json"), s.start("head")
    if control:
        s.start(keeper)
    command = ("promote", "east:f@one", "--force") if PROMOTE else ("restore", "east:f@one")
    done = need(lambda: s.run(*command), 90, "the flock to be set back")
    if not control:
        s.start(keeper)
    need(lambda: s.run("verify", "east:f@one")["ok"], 60, "the block to be back")
    kept = f"f@{done['saved_as']}"
    if done["set_aside_as"]:
        kept = done["set_aside_as"].removeprefix("default/")
        need(lambda: s.run("gc", "east"), 60, "a cycle"), s.run("gc", "east")
        need(lambda: s.run("stop", f"east:{kept}"), 60, "the fold")
    is_kept = s.export(f"east:{kept}") == images
    return is_kept, f"with {keeper} back, {kept} {'has' if is_kept else 'lacks'} the writes"


main(trial)
