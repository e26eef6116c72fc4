"""docs/catalog.md: "Until you run `gc`, nothing stored after the backup is deleted". Area: storage.

A guest flushes a write between two backups, and the older is restored. The three nodes that have its journal are drained and removed, with no
`--force`. Either one of those commands waits or refuses, or the newer backup still brings the write back. In the control two of them are."""

from partitioned_sites import put
from sites_by_hand import Sites, main
from verdict import need, until

STORES = [f"s{number}" for number in range(6)]


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def read() -> bytes:
        return s.export("east:shop")["vm"][:4096].rstrip(b".")

    s.site("east", {"c": "catalog,link", "h": "host"} | dict.fromkeys(STORES, "storage"), True)
    s.load("east", "shop", {"vm": b"old".ljust(1 << 20, b".")})
    s.run("launch", "east:shop", "--disks-only")
    s.run("site", "backup", "east", "older")
    put(s, "east:shop", "flushed")
    s.run("site", "backup", "east", "newer")
    holders = [it for it in STORES if list((s.home / it / "data/journal").glob("*.segment"))]
    leaving = holders[: 2 if control else 3]
    s.restart_restored("c", s.home / "older")
    need(lambda: read() == b"old", 60, "the older backup's disk")

    for node in leaving:
        for words in ("drain", "east", node, "--wait"), ("remove", "east", node):
            is_done, said = s.attempt("node", *words, timeout=60)
            if not is_done:
                return True, f"{node} stays: {said}"
        s.stop(node)

    s.stop("c")
    s.restore("c", s.home / "newer")
    s.start("c")
    for node in leaving:
        need(lambda it=node: s.run("node", "remove", "east", it, "--force"), 60, "a removal")
    now = until(read, 60, 1)
    return (
        now == b"flushed",
        f"the disk reads {now}; the problems are {s.status('east')['problems']}",
    )


main(trial)
