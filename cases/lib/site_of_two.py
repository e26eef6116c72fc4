"""A site in which e1 alone votes, and e2 keeps a copy of its log."""

import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from sites_by_hand import Sites
from verdict import need


def found(s: Sites, image: bytes) -> None:
    s.site("east", {"e1": "catalog,link,storage", "e2": "storage"})
    s.load("east", "shop", {"vm": image})
    s.settle("east")


@contextmanager
def slow_second(s: Sites, ms: int = 100) -> Iterator[None]:
    """Holds up each write to e2's catalog before it is made."""
    pid = s.nodes["e2"]["process"].pid
    catalog = next((s.home / "e2").rglob("catalog.redb"))
    delay = ["-e", "trace=pwrite64", "-e", f"inject=pwrite64:delay_enter={ms * 1000}"]
    words = ["strace", "-qq", "-f", "-o", "/dev/null", "-p", str(pid), "-P", catalog, *delay]
    with subprocess.Popen(words) as strace:
        try:
            status = Path(f"/proc/{pid}/status")
            need(lambda: "TracerPid:\t0\n" not in status.read_text(), 30, "strace")
            yield
        finally:
            strace.terminate()


def survivors(s: Sites) -> list[str]:
    """The flock's snapshots once e1 is lost, and the site is recovered on e2."""
    s.recover("e2", ["e1"])
    s.nodes["e2"]["roles"] = "link,storage"
    s.list_urls("east")
    s.start("e2")
    return [it["name"] for it in need(lambda: s.run("show", "east:shop"), 90, "it")["snapshots"]]
