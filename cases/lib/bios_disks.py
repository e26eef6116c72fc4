"""Disk images with a few instructions in their boot sector, and a launch that must wait for them."""

from client_tools import start
from two_sites import snapshots
from verdict import need

HALT = b"\xfa\xf4\xeb\xfd"


def printing(text: bytes) -> bytes:
    """mov dx, 0x3f8; then for each letter: mov al, letter; out dx, al."""
    return b"\xba\xf8\x03" + b"".join(b"\xb0%c\xee" % letter for letter in text + b"\n")


def image(code: bytes) -> bytes:
    return ((code + HALT).ljust(510, b"\0") + b"\x55\xaa").ljust(8 << 20, b"\0")


def launch_across_cut(c, flock: str):
    """Begins a slow copy of `f`, cuts the link, and begins to launch a clone `g`. Returns both."""
    (c.scratch / "f.toml").write_text(flock)
    c.run("import", c.scratch / "f.toml", "east", "--snapshot", "one")
    c.run("link", "cap", "east", "west", "50kbit")
    job = c.run("copy", "east:f@one", "west", "--detach")["job"]
    need(lambda: snapshots(c, "west:f", "arriving"), 30, "the copy's start")
    c.dev("link", "cut")
    return job, start(c, "launch", "west:f@one", "--as", "g")
