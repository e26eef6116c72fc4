"""Gives a host of a local cluster a libvirt daemon of its own, and the packaged QEMU hook."""

from __future__ import annotations

import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from cluster import Cluster
from real_guests import kill_qemus, tiny
from verdict import (
    need,
)

DOMAIN = Path(__file__).with_name("tiny_domain.xml").read_text()


class Libvirt:
    def __init__(self, c: Cluster, node: dict[str, Any], flock: str, vms: list[str]) -> None:
        self.home = home = c.scratch / node["name"].replace("-host-", "")
        self.folder = c.home / node["name"]
        self.uri = f"qemu+unix:///session?socket={home}/libvirt/libvirt-sock"
        (home / "default" / flock).mkdir(parents=True)
        (home / "libvirt").mkdir()
        (home / "libvirt/qemu.conf").write_text('stdio_handler = "file"\n')
        for vm in vms:
            xml = DOMAIN.format(
                kernel=tiny() / "vmlinuz",
                initrd=c.scratch / f"{vm}.initrd",
                words="rdinit=/start",
                console=self.folder / f"{vm}.console",
            )
            (home / "default" / flock / f"{vm}.xml").write_text(xml)
        for hook in "libvirt-qemu", "libvirt-start":
            (home / hook).symlink_to(Path(f"packaging/{hook}.sh").resolve())
        (home / "flockshift").symlink_to(c.program.resolve())
        (home / "hook").write_text(
            f"#!/bin/sh\nPATH={home}:$PATH FLOCKSHIFT_DOMAINS={home} LIBVIRT_AUTOSTART=0 "
            f"LIBVIRT_DEFAULT_URI='{self.uri}' exec libvirt-qemu \"$@\"\n"
        )
        (home / "hook").chmod(0o755)
        self.start()
        with open(self.folder / "node/node.toml", "a") as settings:
            settings.write(f'qemu_hook = "{home}/hook"\n')
        c.kill(node)
        c.dev("start", node["name"])

    def start(self) -> None:
        # A libvirt that took itself for root's would use the machine's folders. A daemon that is
        # started again joins the first one's user namespace, which a sleeping process keeps.
        if not hasattr(self, "keeper"):
            self.keeper = subprocess.Popen(
                ["unshare", "--user", "--map-user=1000", "sleep", "3600"]
            )
            need(
                lambda: "1000" in Path(f"/proc/{self.keeper.pid}/uid_map").read_text(),
                10,
                "a user namespace",
            )
        env = {
            **os.environ,
            **dict.fromkeys(["HOME", "XDG_RUNTIME_DIR", "XDG_CONFIG_HOME"], str(self.home)),
        }
        enter = ["nsenter", "--user", "--preserve-credentials", f"--target={self.keeper.pid}"]
        self.daemon = subprocess.Popen(
            [*enter, "/usr/sbin/libvirtd"], env=env, stderr=subprocess.DEVNULL
        )
        need(lambda: self.virsh("list").returncode == 0, 60, "libvirt")

    def stop(self) -> None:
        self.daemon.terminate()
        self.daemon.wait()

    def close(self) -> None:
        for process in self.daemon, self.keeper:
            process.kill()
            process.wait()

    def virsh(self, *words: str) -> subprocess.CompletedProcess[str]:
        env = {**os.environ, "LIBVIRT_AUTOSTART": "0"}
        return subprocess.run(
            ["virsh", "-c", self.uri, *words], env=env, capture_output=True, text=True, timeout=60
        )

    def swap_hooks(self, domain: str) -> dict[str, str]:
        """Drops the QEMU hook, and leaves the power button of `domain` to its script. Returns the
        packaged start, stop and status hooks."""
        xml, toml = self.home / f"default/{domain}.xml", self.folder / "node/node.toml"
        xml.write_text(xml.read_text().replace("rdinit=", "flock=deaf rdinit="))
        toml.write_text(toml.read_text().replace("qemu_hook", "# qemu_hook"))
        hook = (self.home / "hook").read_text()
        return {
            it: hook.replace("libvirt-qemu", str(Path(f"packaging/libvirt-{it}.sh").resolve()))
            for it in ("start", "stop", "status")
        }

    def console(self, vm: str) -> str:
        file = self.folder / f"{vm}.console"
        return file.read_text(errors="replace") if file.exists() else ""


@contextmanager
def at_both_sites(c: Cluster, flock: str, vms: list[str]) -> Iterator[dict[str, Libvirt]]:
    """The libvirt of each site's first host. Leaving ends them, and their guests."""
    hosts = {}
    try:
        for site in "east", "west":
            hosts[site] = Libvirt(c, c.nodes(site, "host")[0], flock, vms)
        yield hosts
    finally:
        kill_qemus(c)
        for host in hosts.values():
            host.close()
