"""A flock that has moved away never launches at a restored site, though the last node that saw the pairing dies just after the restore.

In the control that node runs on."""

from chained_sites import asks_for_pairing
from held_hand_over import write_at_both
from partitioned_sites import ALL
from sites_by_hand import main
from verdict import need, until

ABSENT = {"s1": "storage,host", "s2": "storage", **{f"h{n}": "host" for n in range(5)}}


def trial(s, control):
    s.site("east", {"c1": "catalog,link", "s3": "storage", **ABSENT}, apart=True)
    s.site("west", {"w1": ALL})
    s.load("east", "shop", {"a": b"old".ljust(1 << 20, b".")})
    s.run("site", "backup", "east", "backup.json")
    s.stop(*ABSENT)
    s.run("site", "pair", "east", "west")
    s.run("job", "wait", s.run("move", "east:shop", "west", "--disks-only")["job"])

    s.stop(*s.voters("c1"))
    for name in ABSENT.keys() - {"s1"}:
        s.start(name)
    need(lambda: s.restore("s1", "backup.json"), 60, "every storage node's promise")
    s.nodes["s1"]["roles"] = ALL
    s.list_urls("east")
    if not control:
        s.stop("s3")
    s.start("s1")
    need(lambda: s.run("show", "east:shop"), 60, "the restored catalog")
    if until(lambda: s.run("launch", "east:shop", "--disks-only"), 20, 1):
        return write_at_both(s, "east", "west")
    is_told = until(lambda: asks_for_pairing(s, "east", "west"), 40)
    return bool(
        is_told
    ), f"east waits: {[it['error'] for it in s.run('job', 'ls', 'east')['jobs']]}"


main(trial)
