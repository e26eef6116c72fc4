"""A flock that has moved away never launches at a restored site, though only nodes that joined after the backup saw the pairing. Needs root.

Those nodes run, but cannot dial the restored one. In the control it saw the pairing too."""

from partitioned_sites import ALL, main, put
from verdict import need, until

NEW = ["e2", "e3", "e4"]


def trial(s, control):
    s.site("east", {"e1": ALL})
    s.site("west", {"w1": ALL})
    s.load("east", "shop", {"a": b"old".ljust(1 << 20, b".")})
    s.run("site", "backup", "east", "backup.json")
    for name in NEW:
        s.join("east", name, ALL)
    s.list_urls("east")
    s.settle("east")
    need(lambda: len(s.voters("e2")) >= 3, 30, "the new nodes to vote")
    if not control:
        s.stop("e1")
    s.run("site", "pair", "east", "west")
    s.run("job", "wait", s.run("move", "east:shop", "west", "--disks-only")["job"])

    s.stop("e1", *NEW)
    to_e1 = f"ip daddr {s.ip('e1')} th dport {s.port}"
    s.drop([f"meta skgid {s.group(name)} {to_e1}" for name in NEW])
    s.restore("e1", "backup.json")
    for name in "e1", *NEW:
        s.start(name)
    need(lambda: s.run("show", "east:shop"), 60, "the restored catalog")
    if not until(lambda: s.run("launch", "east:shop", "--disks-only"), 15, 1):
        return True, f"east waits: {[job['error'] for job in s.run('job', 'ls', 'east')['jobs']]}"
    put(s, "east:shop", "east"), put(s, "west:shop", "west")
    return False, "both sites confirm flushes"


main(trial)
