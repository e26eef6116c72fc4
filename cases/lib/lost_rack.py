"""A site that gives up the rack of its only voter, and restores its catalog on a storage node."""

import json

from cluster import uris
from nbd import Disk, NbdError
from partitioned_sites import jobs_end, put
from sites_by_hand import Sites
from verdict import need, until

SURVIVORS = ("s1", "s2", "s3", "h2")


def restore_on_s1(s: Sites, removed: tuple[str, ...]) -> None:
    """As docs/catalog.md says. The flock then runs on h2."""
    s.stop("s1")
    s.restore("s1", "backup.json")
    s.nodes["s1"]["roles"], s.nodes["c1"]["roles"] = "catalog,link,storage", "catalog"
    s.list_urls("east")
    s.start("s1")
    token = need(lambda: s.token("east"), 60, "the restored catalog")
    for name in SURVIVORS[1:]:
        s.stop(name)
        s.rejoin(name, token)
        s.start(name)
    for name in removed:
        s.run("node", "remove", "east", name, "--force")
    jobs_end(s, "east")
    need(lambda: s.run("launch", "east:shop", "--disks-only"), 60, "the launch", 1)
    put(s, "east:shop", "new host")


class LostRack:
    def __init__(self, s: Sites, stores: tuple[str, ...] = ()) -> None:
        """The rack has the voter c1, the host h1 of the flock `shop`, and these storage nodes."""
        self.s, self.names, self.config = s, ("c1", "h1", *stores), s.home / "old.toml"
        storage = dict.fromkeys(("s1", "s2", "s3", *stores), "storage")
        s.site("east", {"c1": "catalog,link", **storage, "h1": "host"})
        s.load("east", "shop", {"a": b"imported".ljust(1 << 20, b".")})
        s.run("launch", "east:shop", "--disks-only")
        put(s, "east:shop", "first")
        s.join("east", "h2", "host")
        s.settle("east")
        s.run("site", "backup", "east", "backup.json")
        self.config.write_text(s.config.read_text())
        s.stop(*self.names)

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

    def bring_host_over(self, program) -> None:
        """Has h1 follow the restored catalog."""

        def is_up():
            return any(it["name"] == "h1" and it["up"] for it in self.s.status("east")["nodes"])

        self.s.rejoin("h1", program=program)
        self.s.start("h1", program)
        need(is_up, 60, "h1 to follow the restored catalog")

    def take_host_back(self, program) -> None:
        """Starts the lost voter, and has h1 follow that."""
        self.s.stop("h1")
        self.s.start("c1", program)
        token = need(lambda: self.run("node", "token", "east"), 60, "the lost catalog")["token"]
        self.s.rejoin("h1", token, program=program)
        self.s.start("h1", program)

    def run(self, *command: str):
        """At the API of the lost voter."""
        return self.s.run("--config", self.config, *command, timeout=5)

    def confirms_a_change(self, seconds: float) -> bool:
        return bool(
            until(lambda: self.run("network", "set", "east", "lan", "--bridge", "br0"), seconds)
        )

    def confirms_a_flush(self, seconds: float) -> bool:
        def flush():
            (uri,) = uris(self.run("show", "east:shop")).values()
            try:
                disk = Disk(uri, timeout=5)
                disk.write(0, b"old host".ljust(4096, b"."))
                disk.flush()
            except (OSError, NbdError):
                return False
            return True

        return bool(until(flush, seconds, 1))
