"""A site that gives up the rack of all its voters, and restores its catalog on a storage node."""

import json

from cluster import uris
from nbd import Disk, NbdError
from partitioned_sites import jobs_end, put
from sites_by_hand import Sites
from verdict import need, until

SURVIVORS = ("s1", "s2", "s3", "h2")


def restore_catalog_on_s1(s: Sites, lost: tuple[str, ...]) -> None:

    def are_all_up():
        return {it["name"] for it in s.status("east")["nodes"] if it["up"]} >= set(SURVIVORS)

    s.stop("s1")
    s.restore("s1", "backup.json", lost)
    s.nodes["s1"]["roles"], s.nodes["c1"]["roles"] = "catalog,link,storage", "catalog"
    s.list_urls("east")
    s.start("s1")
    need(are_all_up, 60, "the others to follow the restored catalog")


def restore_on_s1(s: Sites, removed: tuple[str, ...]) -> None:
    """As docs/catalog.md says. The flock then runs on h2."""
    restore_catalog_on_s1(s, removed)
    for name in removed:
        s.run("node", "remove", "east", name, "--force")
    jobs_end(s, "east")
    need(lambda: s.run("launch", "east:shop", "--disks-only"), 60, "the launch", 1)
    put(s, "east:shop", "new host")


class LostRack:
    def __init__(self, s: Sites, stores: tuple[str, ...] = (), lose=None) -> None:
        """The rack has c1 and the other voters, the host h1 of the flock `shop`, and these storage nodes.

        It is killed, or else `lose` is given its nodes."""
        self.s, self.config = s, s.home / "old.toml"
        storage = dict.fromkeys(("s1", "s2", "s3", *stores), "storage")
        s.site("east", {"c1": "catalog,link", **storage, "h1": "host"}, apart=True)
        self.voters = tuple(s.voters("c1"))
        self.names = (*self.voters, "h1", *stores)
        s.load("east", "shop", {"a": b"imported".ljust(1 << 20, b".")})
        s.run("launch", "east:shop", "--disks-only")
        put(s, "east:shop", "first")
        s.join("east", "h2", "host")
        s.settle("east")
        s.run("site", "backup", "east", "backup.json")
        self.config.write_text(s.config.read_text())
        (self.uri,) = uris(s.run("show", "east:shop")).values()
        self.connection = Disk(self.uri, timeout=30)
        need(self.confirms_on_old_connection, 0, "a flush before the rack is lost")
        (lose or s.stop)(*self.names)

    def start(self, names) -> None:
        for name in names:
            self.s.start(name)

    def restore(self, removed: tuple[str, ...]) -> None:
        """Returns once the keys of these nodes are revoked."""
        s = self.s
        restore_on_s1(s, removed)
        keys = s.home / "s1/node/revoked-keys.json"
        need(
            lambda: (
                len(json.loads(keys.read_text())["here"] if keys.exists() else []) == len(removed)
            ),
            60,
            "the revocations",
        )

    def run(self, *command: str):
        """At the API of the lost voter."""
        return self.s.run("--config", self.config, *command, timeout=5)

    def confirms_a_change(self, seconds: float) -> bool:
        return bool(
            until(lambda: self.run("network", "set", "east", "lan", "--bridge", "br0"), seconds)
        )

    def confirms_on_old_connection(self) -> bool:
        return is_flushed(lambda: self.connection)

    def confirms_a_flush(self, seconds: float) -> bool:
        """On a new connection to the old socket, which takes no answer from any catalog."""
        return bool(until(lambda: is_flushed(lambda: Disk(self.uri, timeout=5)), seconds, 1))


def is_flushed(connect) -> bool:
    try:
        disk = connect()
        disk.write(0, b"old host".ljust(4096, b"."))
        disk.flush()
    except (OSError, NbdError):
        return False
    return True
