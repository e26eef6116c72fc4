"""Disk images with a few instructions in their boot sector, and a launch that must wait for them."""

import os

from client_tools import start
from two_sites import attempt, snapshots
from verdict import need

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
