"""After the `gc` that ends a restore, `show` still names the standby's copy of a flock that has moved out and back."""

import os

from partitioned_sites import jobs_end
from sites_by_hand import main
from verdict import need, until


def trial(s, control):  # In the control the flock does not move.
    def copy():
        return s.run("show", "east:shop")["protection"]["snapshot"]

    s.found_pair()
    s.load("east", "shop", {"a": os.urandom(1 << 20)})
    s.run("protect", "east:shop", "west", "--every", "24h")
    need(copy, 30, "the first copy")
    jobs_end(s, "east")
    s.run("site", "backup", "east", "backup.json")
    s.restart_restored("e1", s.home / "backup.json")
    need(lambda: s.run("launch", "east:shop", "--disks-only"), 30, "the launch")
    need(copy, 30, "the next copy")
    for source, to in [] if control else [("east", "west"), ("west", "east")]:
        s.run("job", "wait", s.run("move", f"{source}:shop", to)["job"])
        jobs_end(s, to)
    before = need(copy, 30, "a copy")
    s.run("gc", "east")
    until(lambda: not copy(), 15)
    named = until(copy, 20)
    is_held = before in [it["name"] for it in s.run("show", "west:shop")["snapshots"]]
    return bool(named), f"`protection` named {before} ({is_held=}), and now names {named}"


main(trial)
