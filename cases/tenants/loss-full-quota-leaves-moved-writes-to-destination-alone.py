"""A quota never deletes data: a flock whose new home goes back to a backup from before its move can be
promoted at its old home, with all that was flushed there. In the control the quota has one more place."""

from partitioned_sites import get, jobs_end, put
from sites_by_hand import Sites, main
from verdict import need


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.found_pair()
    s.load("east", "shop", {"a": b"old".ljust(1 << 20, b".")})
    s.run("project", "set", "east", "default", "--snapshots", 1 + control)
    s.run("launch", "east:shop", "--disks-only")
    put(s, "east:shop", "orders")
    s.run("site", "backup", "west", "backup.json")
    s.run("move", "east:shop", "west", "--disks-only", "--force")
    jobs_end(s, "east")
    s.restart_restored("w1", s.home / "backup.json")
    said = need(lambda: s.run("promote", "east:shop"), 60, "the promotion", 1)
    s.run("launch", "east:shop", "--disks-only")
    read = get(s, "east:shop")
    return read == "orders", f"the disk has {read!r}; promote said {said}"


main(trial)
