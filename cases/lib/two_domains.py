"""A flock `f` whose VMs `a` and `b` run under root's libvirt and the packaged QEMU hook, on bridge br0."""

import json
import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from cluster import Cluster, cluster
from newer_qemu import restart_hosts
from own_libvirt import DOMAIN
from real_guests import load, tiny, vm
from system_libvirt import system_libvirt, virsh
from verdict import shell

OWN = "52:54:00:0a:00:01"
CARD = """<interface type='bridge'>
<source bridge='br0'/><mac address='{}'/><model type='virtio'/><rom enabled='no'/>
</interface></devices>"""
FILES, RUN = Path("/run/files"), Path("/run/flockshift")
HOOK = f'#!/bin/sh\nPATH={FILES}:$PATH FLOCKSHIFT_DOMAINS={FILES} exec libvirt-qemu "$@"\n'


def ask(command: dict[str, Any]) -> bool:
    """The monitor of `a`."""
    said = virsh("qemu-monitor-command", "default:f:a", json.dumps(command)).stdout
    return "return" in json.loads(said)


def launch_of(name: str) -> Path:
    xml = virsh("dumpxml", f"default:f:{name}").stdout
    return next(it for it in RUN.glob("launches/*") if it.name in xml)


@contextmanager
def two_domains(script: str = "") -> Iterator[Cluster]:
    """`a` has the address OWN, and runs `script` once it is launched."""
    flags = "--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB"
    with system_libvirt(), cluster(*flags) as c:
        shell("ip", "link", "add", "br0", "up", "type", "bridge")
        load(c, "east", "f", vm(c.scratch, "a", script=script), vm(c.scratch, "b"))
        RUN.mkdir(0o710)
        (FILES / "default/f").mkdir(parents=True)
        for name, address in ("a", OWN), ("b", "52:54:00:0c:00:01"):
            xml = DOMAIN.format(
                kernel=shutil.copy(tiny() / "vmlinuz", FILES),
                initrd=shutil.copy(c.scratch / f"{name}.initrd", FILES),
                words="rdinit=/start",
                console=FILES / f"{name}.console",
            )
            xml = xml.replace("</devices>", CARD.format(address))
            (FILES / f"default/f/{name}.xml").write_text(xml)
        for hook in "libvirt-qemu", "libvirt-start":
            (FILES / hook).symlink_to(Path(f"packaging/{hook}.sh").resolve())
        (FILES / "flockshift").symlink_to(c.program.resolve())
        (FILES / "hook").write_text(HOOK)
        (FILES / "hook").chmod(0o755)
        restart_hosts(c, "east", run_dir=str(RUN), qemu_hook=str(FILES / "hook"))
        yield c
