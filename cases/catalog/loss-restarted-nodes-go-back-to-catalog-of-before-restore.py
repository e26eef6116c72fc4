"""Writes flushed after a restore survive a restart of the whole site at which the lost voters come up too.

docs/catalog.md says that those take the restored catalog whatever their folders hold. In the control they stay off.
The restore is on one of five voters. NEW=s1 restores a lone voter's backup on a storage node, and NEW=c2 on a new machine."""

import os

from nbd import NbdError
from partitioned_sites import get, jobs_end, put
from sites_by_hand import main
from verdict import need, until

NEW = os.environ.get("NEW", "c1")
STORES = ("s1", "s2", "s3")
TEXT = "flushed after the restore"


def restore_elsewhere(s, others):
    s.nodes["c1"]["roles"] = "catalog"  # Leaves its API out of the configuration.
    if NEW in STORES:
        s.stop(NEW)
        s.run("site", "restore", "--force", "backup.json", "--dir", s.home / NEW / "node")
        s.nodes[NEW]["roles"] = "catalog,link,storage"
    else:
        s.describe("east", NEW, "catalog,link")
        s.admitted("site", "init", "east", "--force", "--backup", "backup.json", *s.options(NEW))
    s.list_urls("east")
    s.start(NEW)
    token = need(lambda: s.token("east"), 60, "the restored catalog")
    for name in others:
        s.stop(name)
        s.rejoin(name, token)
        s.start(name)


def trial(s, control):
    def segments():
        return sum(len(list((s.home / name / "data/journal").glob("*.segment"))) for name in STORES)

    def read():
        try:
            return get(s, "east:shop")
        except (OSError, NbdError):
            return None

    voters = [f"c{n}" for n in range(1, 6 if NEW == "c1" else 2)]
    nodes = {**dict.fromkeys(voters, "catalog"), **dict.fromkeys(STORES, "storage"), "h1": "host"}
    s.site("east", nodes | {"c1": "catalog,link"})
    s.load("east", "shop", {"a": b"imported".ljust(1 << 20, b".")})
    need(lambda: all(s.voters(name) == voters for name in nodes), 60, "the voters")
    s.run("site", "backup", "east", "backup.json")
    s.stop(*voters)
    lost = [name for name in voters if name != NEW]
    others = [name for name in (*STORES, "h1") if name != NEW]
    if NEW == "c1":
        s.restore(NEW, s.home / "backup.json")
        s.start(NEW)
    else:
        restore_elsewhere(s, others)
    jobs_end(s, "east")
    need(lambda: s.run("launch", "east:shop", "--disks-only"), 60, "the launch", 1)
    put(s, "east:shop", TEXT)
    need(
        lambda: all(set(s.voters(name)).isdisjoint(lost) for name in others),
        60,
        "all to know the new voter",
    )
    before = segments()

    s.stop(NEW, *others)  # The power fails, and comes back for every machine.
    for name in others if control else [*lost, *others]:
        s.start(name)
    until(lambda: segments() < before, 8)  # The restored node boots at most 8 s later.
    s.start(NEW)
    if (found := until(read, 30, 1)) == TEXT:
        return True, f"the disk has {found!r}"
    return False, (
        f"the disk has {found!r}; {segments()} of {before} journal files are left; "
        f"s2 follows {s.voters('s2')}; stop: {s.attempt('stop', 'east:shop', timeout=30)[1]}"
    )


main(trial)
