"""A site of racks whose hosts are lost under writers, for the cases about restarts."""

from __future__ import annotations

import os
import threading
import time
from contextlib import suppress
from pathlib import Path

from cluster import uris
from nbd import Disk, NbdError
from sites_by_hand import Sites
from verdict import need, until

BLOCK, BLOCKS = 4096, 64
AFTER_S = 5
PATIENCE_S = 120


def found(s: Sites, stores: str, hosts: str, **hooks: str) -> None:
    """Founds east with a storage node `sN` and a host `hN` in each rack that these letters name.

    Each host's arrival hook adds a line to `arrivals`. Further `hooks` are scripts, with the host's name in `$host`."""
    for number, rack in enumerate(stores, 1):
        start = s.found if number == 1 else s.join
        start("east", f"s{number}", "catalog,link,storage", more=["--rack", rack])
    for number, rack in enumerate(hosts, 1):
        name = f"h{number}"
        s.join("east", name, "host", start=False, more=["--rack", rack])
        settings = s.home / name / "node/node.toml"
        for kind, script in {"arrive": f'echo "$host $1 $2" >> {s.home}/arrivals', **hooks}.items():
            hook = s.home / name / kind
            hook.write_text(f"#!/bin/sh\nhost={name}\n{script}\n")
            hook.chmod(0o755)
            line = f'{kind}_hook = "{hook}"'
            settings.write_text(settings.read_text().replace("[host]", f"[host]\n{line}"))
        s.start(name)
    s.list_urls("east")
    await_nodes(s)


def await_nodes(s: Sites) -> None:
    def are_up() -> bool:
        status = s.status("east")
        return status["healthy"] and sum(it["up"] for it in status["nodes"]) == len(s.nodes)

    need(are_up, PATIENCE_S, "every node to be up", 0.5)


def await_down(s: Sites, host: str) -> None:
    def is_down() -> bool:
        return any(it["name"] == host and not it["up"] for it in s.status("east")["nodes"])

    need(is_down, PATIENCE_S, f"{host} to show as down")


def arrivals(s: Sites) -> list[str]:
    file = Path(s.home / "arrivals")
    return file.read_text().splitlines() if file.exists() else []


def restarts(s: Sites, *flags: str) -> list[dict]:
    """The audit log's entries for what the site has done by itself, oldest first."""
    return s.run("audit", "east", "--credential", "(restart)", *flags)["entries"]


def problems(s: Sites) -> str:
    return "\n".join(s.status("east")["problems"])


class Served:
    """A flock of one VM under `--disks-only`, with a client that numbers its writes."""

    def __init__(self, s: Sites, flock: str, project: str = "acme") -> None:
        self.s, self.name, self.flags = s, f"east:{flock}", ("--project", project)
        self.path = f"{project}/{flock}"
        s.load("east", flock, {"a": os.urandom(BLOCK) + bytes(BLOCKS * BLOCK)}, "one", *self.flags)
        self.issued = self.confirmed = 0
        self.launch()

    def launch(self) -> None:
        reply = self.s.run("launch", self.name, "--disks-only", *self.flags)
        self.host, (self.uri,) = reply["vms"][0]["host"], uris(reply).values()
        self.begin()

    def begin(self) -> None:
        """Writes until its connection fails."""

        def write(disk: Disk) -> None:
            with suppress(NbdError, OSError):
                while disk is self.disk:
                    self.issued = number = self.issued + 1
                    disk.write((1 + number % BLOCKS) * BLOCK, block(number))
                    self.confirmed = number
                    time.sleep(0.02)

        before = self.confirmed
        self.disk = Disk(self.uri, timeout=900)
        self.writer = threading.Thread(target=write, args=[self.disk], daemon=True)
        self.writer.start()
        need(lambda: self.confirmed > before, PATIENCE_S, "a write")

    def shown(self) -> dict:
        return self.s.run("show", self.name, *self.flags)["vms"][0]

    def has_stayed(self) -> bool:
        return self.shown()["host"] == self.host

    def await_restart(self) -> bool:
        """Follows the VM to another host, and says whether it came there in time."""

        def elsewhere() -> dict | None:
            vm = self.shown()
            return vm if vm["host"] != self.host and vm["state"] == "serving" else None

        if vm := until(elsewhere, PATIENCE_S, 0.2):
            self.host, self.uri = vm["host"], vm["disks"][0]["nbd_uri"]
        return bool(vm)

    def lost_writes(self) -> list[int]:
        """Waits for the old client's end, so its host must be dead or back. A write that the old host
        confirmed after the new one had read the journal would be among these."""
        self.writer.join(PATIENCE_S)
        if self.writer.is_alive():
            return [-1]
        disk = Disk(self.uri)
        data = disk.read(BLOCK, BLOCKS * BLOCK)
        disk.close()
        recent = range(max(1, self.confirmed - BLOCKS + 2), self.confirmed + 1)
        lost = [n for n in recent if data[n % BLOCKS * BLOCK :][:BLOCK] != block(n)]
        self.issued = self.confirmed
        return lost


def block(number: int) -> bytes:
    return number.to_bytes(8, "little") * (BLOCK // 8)
