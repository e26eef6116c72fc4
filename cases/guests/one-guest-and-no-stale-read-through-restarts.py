# Takes 3 minutes
"""A VM is taken from its host in each way, and by each kind of fault. It must end with one guest each time, and no
connection that it ever had may answer a read with less than the last write confirmed before that read was sent.

A host that reaches only storage nodes cannot tell that from an outage of the catalog, in which its reads must go on.
Those nodes then restart, and so forget that the host was recalled."""

import signal
import threading
import time
from contextlib import suppress

from hooked_hosts import ending_guests, found_hooked, guests
from lost_hosts import AFTER_S, BLOCK, PATIENCE_S, await_down, await_nodes, block
from nbd import Disk, NbdError
from partitioned_sites import PartitionedSites, main
from verdict import need, until

VOTERS, STORES = ["c1", "c2", "c3", "c4"], ["s2", "s3"]
ROUNDS = [
    ("cut off", "restart"),
    ("among storage nodes", "restart"),
    ("among storage nodes", "force"),
    ("paused", "launch"),
    ("cut off", "relaunch"),
]
# Over twice the lease.
WATCH_S = 7


class Register:
    """The VM's first block, which holds a number that only rises."""

    def __init__(self) -> None:
        self.confirmed = self.reads = 0
        self.stale: list[str] = []

    def follow(self, vm: dict) -> None:
        uri = vm["disks"][0]["nbd_uri"]
        self.host, self.disk = vm["host"], Disk(uri, timeout=PATIENCE_S)
        self.raise_it()
        reader = Disk(uri, timeout=900)
        threading.Thread(target=self.keep_reading, args=[reader, self.host], daemon=True).start()

    def raise_it(self) -> None:
        self.disk.write(0, block(self.confirmed + 1))
        self.disk.flush()
        self.confirmed += 1

    def keep_reading(self, disk: Disk, host: str) -> None:
        with suppress(NbdError, OSError):
            while True:
                floor = self.confirmed
                found = int.from_bytes(disk.read(0, BLOCK)[:8], "little")
                self.reads += 1
                if found < floor:
                    self.stale.append(f"{host} gave {found} after {floor}")
                time.sleep(0.01)


def take(s: PartitionedSites, how: str) -> None:
    if how == "force":
        s.run("stop", "east:shop", "--force")
    if how in ("force", "launch"):
        s.run("launch", "east:shop", "--disks-only")
    elif how == "relaunch":
        s.run("site", "relaunch", "east")


def reads_outlast_catalog(s: PartitionedSites, register: Register) -> bool:
    for voter in VOTERS:
        s.signal(voter, signal.SIGSTOP)
    time.sleep(WATCH_S)
    before = register.reads
    go_on = until(lambda: register.reads > before + 100, 30)
    for voter in VOTERS:
        s.signal(voter, signal.SIGCONT)
    await_nodes(s)
    return bool(go_on)


def trial(s: PartitionedSites, control: bool) -> tuple[bool, str]:
    def moved() -> dict | None:
        vm = s.run("show", "east:shop")["vms"][0]
        return vm if vm["host"] != register.host and vm["state"] == "serving" else None

    found_hooked(s, "abc")
    for name in VOTERS + STORES:
        s.join("east", name, "catalog" if name in VOTERS else "storage")
    need(lambda: sorted(s.voters("s1")) == [*VOTERS, "s1"], PATIENCE_S, "five voters")
    await_nodes(s)
    s.load("east", "shop", {"db": bytes(1 << 20)})
    register = Register()
    register.follow(s.run("launch", "east:shop", "--disks-only")["vms"][0])
    if not reads_outlast_catalog(s, register):
        return False, "reads stopped in an outage of the catalog alone"

    for fault, how in ROUNDS:
        old, after = register.host, f"{AFTER_S}s" if how == "restart" else "off"
        s.run("site", "set", "east", "--restart-after", after)
        reached = [old, *STORES] if fault == "among storage nodes" else [old]
        if fault == "paused":
            s.signal(old, signal.SIGSTOP)
        else:
            s.cut([old], [it for it in s.nodes if it not in reached])
        await_down(s, old)
        take(s, how)
        register.follow(need(moved, PATIENCE_S, f"the VM to leave a host that is {fault}"))
        if fault == "among storage nodes":
            for store in STORES:
                s.stop(store)
                s.start(store)
            time.sleep(WATCH_S)
        if fault == "paused":
            s.signal(old, signal.SIGCONT)
        else:
            s.heal()
        await_nodes(s)
        register.raise_it()
        if not until(lambda: guests(s) == [f"{register.host}.db"], PATIENCE_S):
            return False, f"{fault}, {how}: it is on {register.host}, and has guests {guests(s)}"
        if register.stale:
            return False, f"{fault}, {how}: {register.stale[0]}, in {len(register.stale)} reads"
    return True, f"one guest after each of {len(ROUNDS)} faults, and {register.reads} sound reads"


main(ending_guests(trial))
