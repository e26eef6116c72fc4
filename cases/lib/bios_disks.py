"""Disk images with a few instructions in their boot sector, and a launch that must wait for them."""

import os
import time

from client_tools import start
from lose_chunks import lose_by_hand
from real_guests import qemus
from two_sites import attempt, snapshots
from verdict import need, until

HALT = b"\xfa\xf4\xeb\xfd"


def printing(text: bytes) -> bytes:
    """mov dx, 0x3f8; then for each letter: mov al, letter; out dx, al."""
    return b"\xba\xf8\x03" + b"".join(b"\xb0%c\xee" % letter for letter in text + b"\n")


def image(code: bytes) -> bytes:
    return ((code + HALT).ljust(510, b"\0") + b"\x55\xaa").ljust(8 << 20, b"\0")


def write_disks(folder, mib: int, code: bytes = b"") -> bytes:
    """Writes `root.raw`, which runs `code`, and `data.raw`. Returns bytes of the latter's first sector."""
    data = os.urandom(mib << 20)
    (folder / "root.raw").write_bytes(image(code)[:512] + os.urandom((mib << 20) - 512))
    (folder / "data.raw").write_bytes(data)
    return data[100:200]


def entry(name: str, *disks: str, after=()) -> str:
    """One VM of a flock file. Each disk has the image of its name."""
    listed = ", ".join(f'{{ name = "{disk}", image = "{disk}.raw" }}' for disk in disks)
    return f'[[vm]]\nname = "{name}"\nmemory = "64MiB"\nafter = {list(after)}\ndisks = [{listed}]\n'


def flock_of(*entries: str) -> str:
    return 'name = "f"\n' + "".join(entries)


def running(view) -> list[str]:
    return [vm["name"] for vm in view["vms"] if vm["state"] == "running"]


def running_clones(c) -> list[str]:
    return running(attempt(c, "show", "west:g")[0] or {"vms": []})


def heal(c) -> None:
    c.dev("link", "heal")
    c.run("link", "cap", "east", "west", "off")


def launch_across_cut(c, flock: str):
    """Begins a slow copy of `f`, cuts the link, and begins to launch a clone `g`. Returns both."""
    (c.scratch / "f.toml").write_text(flock)
    c.run("import", c.scratch / "f.toml", "east", "--snapshot", "one")
    c.run("link", "cap", "east", "west", "50kbit")
    job = c.run("copy", "east:f@one", "west", "--detach")["job"]
    need(lambda: snapshots(c, "west:f", "arriving"), 30, "the copy's start")
    c.dev("link", "cut")
    return job, start(c, "launch", "west:f@one", "--as", "g")


def await_nodes(s) -> None:
    need(lambda: all(node["up"] for node in s.status("east")["nodes"]), 60, "the nodes")
    time.sleep(2)


def launch_on_first_of_two(s, is_put_off: bool) -> None:
    """Leaves `db` and a running `dns` on h1, and h2 empty."""
    s.site("east", {"e": "catalog,link,storage", "h1": "host"})
    sector = write_disks(s.home, 1)
    dns = entry("dns", "root").replace("64MiB", "2GiB")
    (s.home / "f.toml").write_text(flock_of(entry("db", "data", "root"), dns))
    s.run("import", "f.toml", "east")
    if is_put_off:
        lose_by_hand(s, sector)
    launch_and_add_host(s)


def launch_and_add_host(s) -> None:
    """Restarts the storage node first, so that it meets what it has lost."""
    s.stop("e"), s.start("e")
    await_nodes(s)
    s.run("launch", "east:f")
    s.join("east", "h2", "host")
    await_nodes(s)


def kill_second_in_drain(s) -> None:
    s.run("node", "drain", "east", "h1")
    until(lambda: qemus(s, b"/h2/r/launches"), 15, 0)  # Unless the drain has failed by itself.
    s.stop("h2")
