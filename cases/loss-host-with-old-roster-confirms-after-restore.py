# Expected to fail: see the README's known issues.
"""A host that is cut off with its journal's nodes confirms no flush after a restore, also if the site grew meanwhile.

Nothing is named as lost. Needs root. In the control the new nodes join before the cut."""

import threading
import time

from lost_rack import is_flushed
from partitioned_sites import connect, main
from verdict import need

RACK, NEW = ("r1", "r2"), ("s1", "s2", "s3", "s4")


def trial(s, control):
    def guest():
        while not ended.wait(0.05) and is_flushed(lambda: disk):
            confirmed.append(time.monotonic())

    def await_flushes():
        before = len(confirmed)
        need(lambda: len(confirmed) > before + 5, 30, "flushes")

    def grow():
        for name in NEW:
            s.join("east", name, "storage")
        need(is_in_roster, 60, "the new nodes to vouch")

    def is_in_roster():
        vouchers = s.records("east", "backup.json")["tables"]["vouchers"]["site"]
        return not vouchers["previous"] and set(NEW) <= set(vouchers["roster"]["members"])

    stores = dict.fromkeys([*RACK, "other"], "storage")
    s.site("east", {"c1": "catalog,link", **stores, "h1": "host"}, apart=True)
    s.load("east", "shop", {"a": bytes(1 << 20)})
    s.run("launch", "east:shop", "--disks-only")
    s.stop("other")  # So that the journal is on the rack alone.
    disk, confirmed, ended = connect(s, "east:shop", timeout=120), [], threading.Event()
    threading.Thread(target=guest, daemon=True).start()
    await_flushes()

    inside = [*RACK, "h1"]
    if control:
        grow()
        time.sleep(2)
    addresses = "{" + ", ".join(map(s.ip, inside)) + "}"
    groups = "{" + ", ".join(str(s.group(name)) for name in inside) + "}"
    s.drop(
        [
            f"meta skgid {groups} ip daddr {s.net}.0/24 ip daddr != {addresses}",
            f"meta skgid != {groups} ip daddr {addresses}",
        ]
    )
    s.start("other")
    if not control:
        grow()
        await_flushes()

    s.stop("c1")
    s.restore("c1", "backup.json")
    restored = time.monotonic()
    s.start("c1")
    need(lambda: s.token("east"), 60, "the restored catalog to take a change")
    time.sleep(10)
    ended.set()
    late = [at - restored for at in confirmed if at > restored]
    return (
        not late,
        f"{len(late)} flushes were confirmed after the restore, for {max(late, default=0):.0f} s",
    )


main(trial)
