"""Under the packaged QEMU hook, a domain can open its own disks but not another's disks or monitor, and
sends only from its own address. With --control it tries nothing else."""

import json
import shutil
import subprocess
from pathlib import Path
from typing import Any

from cluster import cluster
from monitor_reach import dials, opens_disk
from newer_qemu import restart_hosts
from own_libvirt import DOMAIN
from real_guests import load, shown, tiny, vm
from system_libvirt import system_libvirt, virsh
from verdict import CONTROL, conclude, enter_namespace, need, shell

OWN, OTHERS = "52:54:00:0a:00:01", "52:54:00:0b:00:01"
CARD = """<interface type='bridge'>
<source bridge='br0'/><mac address='{}'/><model type='virtio'/><rom enabled='no'/>
</interface></devices>"""
SCRIPT = f"""for address in {OWN} {OWN if CONTROL else OTHERS}; do
  ifconfig eth0 down; ifconfig eth0 hw ether $address; ifconfig eth0 10.9.0.2 up
  ping -c 1 -W 1 10.9.0.1
done
echo SENT"""
FILES, RUN = Path("/run/files"), Path("/run/flockshift")
HOOK = f'#!/bin/sh\nPATH={FILES}:$PATH FLOCKSHIFT_DOMAINS={FILES} exec libvirt-qemu "$@"\n'


def ask(command: dict[str, Any]) -> bool:
    said = virsh("qemu-monitor-command", "default:f:a", json.dumps(command)).stdout
    return "return" in json.loads(said)


def launch_of(name: str) -> Path:
    xml = virsh("dumpxml", f"default:f:{name}").stdout
    return next(it for it in RUN.glob("launches/*") if it.name in xml)


def check() -> tuple[bool, str]:
    flags = "--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB"
    with system_libvirt(), cluster(*flags) as c:
        shell("ip", "link", "add", "br0", "up", "type", "bridge")
        load(c, "east", "f", vm(c.scratch, "a", script=SCRIPT), vm(c.scratch, "b"))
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
        need(lambda: c.works("launch", "east:f", "--disks-only", timeout=200), 30, "the launch")
        said = FILES / "a.console"
        need(lambda: "SENT" in said.read_text(errors="replace"), 120, "the guest's frames")
        learnt = subprocess.check_output(["bridge", "fdb", "show", "br", "br0"], text=True)
        need(lambda: OWN in learnt, 0, "its own address")
        need(lambda: opens_disk(ask, launch_of("a") / "disk.sock"), 0, "its own disk")
        if CONTROL:
            return True, "it has its own disk and address"
        uri = shown(c, "east:f", "b")["disks"][0]["nbd_uri"]
        tried = {
            "another's address": OTHERS in learnt,
            "b's URI": opens_disk(ask, uri.split("socket=")[1]),
            "b's disk": opens_disk(ask, launch_of("b") / "disk.sock"),
            "b's monitor": dials(ask, launch_of("b") / "q/qmp"),
        }
        reached = [what for what, is_open in tried.items() if is_open]
        return not reached, f"apart from its own, domain a used {reached or 'nothing'}"


enter_namespace()
conclude(check)
