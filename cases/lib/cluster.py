"""Drives a local two-site cluster through the command line."""

from __future__ import annotations

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from kept_logs import keep_logs

Vms = dict[str, dict[str, Path]]  # VM -> disk -> image


def binary() -> Path:
    return Path(os.environ["FLOCKSHIFT_BIN"])


def same_image(one: Path, other: Path) -> bool:
    compare = ["qemu-img", "compare", "-q", "-f", "raw", "-F", "raw", str(one), str(other)]
    return one.stat().st_size == other.stat().st_size and subprocess.run(compare).returncode == 0


def uris(reply: dict[str, Any]) -> dict[tuple[str, str], str]:
    return {
        (vm["name"], disk["name"]): disk["nbd_uri"] for vm in reply["vms"] for disk in vm["disks"]
    }


class Cluster:
    def __init__(self, program: Path, scratch: Path) -> None:
        self.program, self.scratch, self.home = program, scratch, scratch / "c"
        self.imported: set[tuple[str, str]] = set()

    def run(self, *words: object, timeout: float = 900) -> Any:
        env = {**os.environ, "FLOCKSHIFT_CONFIG": str(self.home / "config.toml")}
        command = [str(self.program), *map(str, words), "--json"]
        done = subprocess.run(command, env=env, capture_output=True, text=True, timeout=timeout)
        if done.returncode:
            raise RuntimeError(f"{' '.join(command[1:])}: {done.stderr.strip()[-300:]!r}")
        return json.loads(done.stdout or "null")

    def works(self, *words: object, timeout: float = 60) -> bool:
        try:
            self.run(*words, timeout=timeout)
        except (RuntimeError, subprocess.TimeoutExpired) as error:
            print(error)
            return False
        return True

    def disks(self, flock: str) -> list[str]:
        return list(uris(self.run("show", flock)).values())

    def cpu_seconds(self) -> float:
        """Processor time of every node at both sites."""
        stats = (Path(f"/proc/{n['pid']}/stat").read_text() for n in self.dev("status")["nodes"])
        ticks = sum(int(n) for stat in stats for n in stat.rsplit(")", 1)[1].split()[11:13])
        return ticks / os.sysconf("SC_CLK_TCK")

    def dev(self, *words: object) -> Any:
        return self.run("dev", *words, "--dir", self.home)

    def link_bytes(self) -> int:
        return int(self.dev("status")["link"]["bytes"])

    def nodes(self, site: str, role: str) -> list[dict[str, Any]]:
        return [n for n in self.dev("status")["nodes"] if n["site"] == site and role in n["roles"]]

    def kill(self, node: dict[str, Any], wipe: bool = False) -> None:
        os.kill(node["pid"], signal.SIGKILL)
        time.sleep(0.3)
        if wipe:
            shutil.rmtree(node["data_dir"])

    def flock_file(self, site: str, flock: str, vms: Vms) -> Path:
        lines = [f'name = "{flock}"']
        for vm, disks in vms.items():
            listed = ", ".join(f'{{ name = "{d}", image = "{p}" }}' for d, p in disks.items())
            lines += ["[[vm]]", f'name = "{vm}"', f"disks = [{listed}]"]
        file = self.scratch / f"{site}-{flock}.toml"
        file.write_text("\n".join(lines) + "\n")
        return file

    def load(self, site: str, flock: str, vms: Vms, snapshot: str) -> None:
        file = self.flock_file(site, flock, vms)
        update = ["--update"] if (site, flock) in self.imported else []
        self.run("import", file, site, "--snapshot", snapshot, *update)
        self.imported.add((site, flock))

    def check(self, name: str, vms: Vms) -> None:
        """Exports a snapshot and compares every byte."""
        out = Path(tempfile.mkdtemp(dir=self.scratch)) / "export"
        self.run("export", name, out)
        for vm, disks in vms.items():
            for disk, image in disks.items():
                if not same_image(image, out / vm / f"{disk}.raw"):
                    sys.exit(f"WRONG BYTES in {name} {vm}/{disk}")
        shutil.rmtree(out)


@contextmanager
def scratch_folder() -> Iterator[Path]:
    with tempfile.TemporaryDirectory(prefix="bar") as folder:
        yield Path(folder)


def add_many_schedules(c: Cluster) -> None:
    """Gives both sites enough idle schedules, in a project of their own, for waves and skipped turns."""
    (image := c.scratch / "idle.raw").write_bytes(bytes(1 << 20))

    def add(site: str, number: int) -> None:
        flock = f"{site}{number}"
        c.run("import", c.flock_file(site, flock, {"a": {"d": image}}), site, "--project", "many")
        c.run("protect", f"{site}:{flock}", "--every", "1h", "--project", "many")

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(add, ["east", "west"] * 51, range(102)))


@contextmanager
def cluster(*flags: object) -> Iterator[Cluster]:
    program = binary()
    with scratch_folder() as folder:
        running = Cluster(program, folder)
        try:
            running.dev("up", *flags)
            if os.environ.get("MANY_SCHEDULES"):
                add_many_schedules(running)
            yield running
        finally:
            keep_logs(running.home)
            running.dev("down")


def noise(path: Path, mib: int) -> Path:
    path.write_bytes(os.urandom(mib << 20))
    return path


def blocks(count: int) -> bytes:
    """Distinct 4 KiB blocks that compress to half."""
    return b"".join(os.urandom(2048).ljust(4096, b"x") for _ in range(count))
