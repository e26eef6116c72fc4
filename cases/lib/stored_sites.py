"""Cases that start from sites which an old release wrote, and which are kept in cases/stored.

Such a case has two halves. `before(sites)` ran once, on the old release, and its nodes were then killed.
`after(sites, facts)` runs on what they left, with every node down. `facts` is what `before` returned.
To the nodes it looks as if that was just now. They have the same paths, addresses and boot of their machine, and
their clock goes on from where it was, so that no lock, receipt or certificate runs out as the archive ages.
"""

import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import closing
from io import BytesIO
from pathlib import Path
from typing import Any, NoReturn
from unittest.mock import patch

from sites_by_hand import Sites
from stepped_clock import Clock
from verdict import CONTROL, conclude, enter_namespace, shell

Facts = dict[str, Any]  # JSON, or bytes.
Before = Callable[[Sites], Facts | None]
After = Callable[[Sites, Facts], tuple[bool, str]]

ARCHIVE = Path(__file__).parents[1] / "stored" / f"{Path(sys.argv[0]).stem}.tar.zst"
MOUNT = Path("/dev/shm/stored")
HOME = MOUNT / "sites"
MANIFEST = HOME / "stored.json"
BOOT_ID = Path("/proc/sys/kernel/random/boot_id")
# What voters keep in their machine's memory.
VOTERS_NOTES = Path("/dev/shm/flockshift-voters-0")


def noise() -> bytes:
    """The source of all random bytes in stored sites. An archive only refers to them, and so stays small."""
    return random.Random(1).randbytes(96 << 20)


def zstd(*words: object) -> None:
    with tempfile.NamedTemporaryFile() as reference:
        reference.write(noise())
        reference.flush()
        shell("zstd", "--force", "--long=30", f"--patch-from={reference.name}", *words)


def new_sites() -> Sites:
    s = Sites()
    s.home.rmdir()
    HOME.mkdir()
    s.home, s.config = HOME, HOME / "admin.toml"
    s.env["FLOCKSHIFT_CONFIG"] = str(s.config)
    return s


def write(s: Sites, before: Before) -> Facts:
    source = BytesIO(noise())
    source.seek(32 << 20)  # A case may take the start for itself, from the same seed.
    with patch("os.urandom", source.read):
        facts = before(s) or {}
    s.stop(*s.nodes)
    return facts


def store(s: Sites, before: Before) -> tuple[bool, str]:
    facts = write(s, before)
    (HOME / BOOT_ID.name).write_text(BOOT_ID.read_text())
    shutil.copytree(VOTERS_NOTES, HOME / VOTERS_NOTES.name)
    blobs = [key for key, value in facts.items() if isinstance(value, bytes | bytearray)]
    for key in blobs:
        (HOME / f"{key}.fact").write_bytes(facts.pop(key))
    files = {str(it): it.stat() for it in HOME.rglob("*") if it.is_file()}
    release = subprocess.check_output([s.program, "--version"], text=True).strip()
    manifest = {
        "release": release,
        "time": time.time(),
        "net": s.net,
        "port": s.port,
        "nodes": {name: {**node, "process": None} for name, node in s.nodes.items()},
        "facts": facts,
        "disks": {str(it): shutil.disk_usage(it).total for it in own_disks()},
        "allocated": {
            name: it.st_blocks * 512
            for name, it in files.items()
            if 0 < it.st_blocks * 512 >= it.st_size
        },
    }
    MANIFEST.write_text(json.dumps(manifest, default=str))
    tar = MOUNT / "sites.tar"
    shell("tar", "-cSf", tar, "--exclude=*/log", "--exclude=*.raw", "-C", MOUNT, HOME.name)
    zstd("-9", tar, "-o", ARCHIVE)
    ARCHIVE.chmod(0o644)
    return True, f"{release} wrote {ARCHIVE.stat().st_size} bytes"


def own_disks() -> list[Path]:
    return [data for data in HOME.glob("*/data") if data.is_mount()]


def unpack(s: Sites) -> Facts:
    tar = MOUNT / "sites.tar"
    zstd("-d", ARCHIVE, "-o", tar)
    shell("tar", "-xf", tar, "-C", MOUNT, MANIFEST.relative_to(MOUNT))
    manifest = json.loads(MANIFEST.read_text())
    for disk, size in manifest["disks"].items():
        shell("mount", "--mkdir", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", disk)
    shell("tar", "-xf", tar, "-C", MOUNT)
    tar.unlink()
    for place in BOOT_ID, VOTERS_NOTES:
        shell("mount", "--bind", HOME / place.name, place)
    # To tar, room that is allocated and not yet written is a hole.
    for file, size in manifest["allocated"].items():
        if os.path.exists(file) and os.stat(file).st_blocks * 512 < size:
            shell("fallocate", "--keep-size", "--length", size, file)
    s.net, s.port, s.nodes = manifest["net"], manifest["port"], manifest["nodes"]
    clock = Clock(MOUNT)
    clock.set(round(manifest["time"] - time.time()) + 2)
    os.environ.update(clock.env)
    s.env.update(clock.env)
    return manifest["facts"] | {it.stem: it.read_bytes() for it in HOME.glob("*.fact")}


def main(before: Before, after: After, control_is_stored: bool = False) -> NoReturn:
    """The control runs `before` on this release, unless it differs only in `after`."""

    def trial() -> tuple[bool, str]:
        for folder in MOUNT, VOTERS_NOTES:
            shell("mount", "--mkdir", "-t", "tmpfs", "-o", "mode=700", "tmpfs", folder)
        with closing(new_sites()) as s:
            if "--store" in sys.argv:
                return store(s, before)
            return after(s, write(s, before) if CONTROL and not control_is_stored else unpack(s))

    enter_namespace()
    conclude(trial)
