"""A libvirt guest keeps its generation id through a live move, also if the last release's hooks started it
with the `<genid>` of its XML.

The control begins on this release."""

import json
import subprocess
from pathlib import Path

from cluster import cluster
from last_release import last_release_commit
from own_libvirt import Libvirt, at_both_sites
from real_guests import load, shown, vm
from upgraded_cluster import begin_on_last_release, upgrade
from verdict import CONTROL, conclude, need

GENID = "<genid>43dc0cf8-809b-4adb-9bea-a9abb5f3d90d</genid>"


def install(host: Libvirt, program: Path, is_old: bool) -> None:
    """Does what installing that release's package does."""
    for hook in "libvirt-qemu", "libvirt-start":
        file = f"packaging/{hook}.sh"
        show = ["git", "show", f"{last_release_commit()}:{file}"]
        (host.home / hook).unlink()
        (host.home / hook).write_bytes(
            subprocess.check_output(show) if is_old else Path(file).read_bytes()
        )
        (host.home / hook).chmod(0o755)
    (host.home / "flockshift").unlink()
    (host.home / "flockshift").symlink_to(program.resolve())


def generation(host: Libvirt) -> str:
    query = '{"execute": "query-vm-generation-id"}'
    reply = host.virsh("qemu-monitor-command", "default:f:a", query)
    return json.loads(reply.stdout)["return"]["guid"]


def check():
    present = begin_on_last_release()
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB") as c:
        load(c, "east", "f", vm(c.scratch, "a"))
        with at_both_sites(c, "f", ["a"]) as hosts:
            for host in hosts.values():
                install(host, c.program, is_old=not CONTROL)
                xml = host.home / "default/f/a.xml"
                xml.write_text(xml.read_text().replace("</name>", f"</name>{GENID}"))
            need(lambda: c.works("launch", "east:f", "--disks-only"), 60, "the launch")
            need(lambda: "FLOCK-READY" in hosts["east"].console("a"), 180, "the guest to boot")
            for host in hosts.values():
                install(host, present, is_old=False)
            upgrade(c, present)
            need(lambda: shown(c, "east:f", "a")["state"] == "running", 60, "the host's word")
            before = generation(hosts["east"])
            live = "move", "east:f", "west", "--live", "--max-pause", "20s"
            need(lambda: c.works(*live, timeout=200), 200, "the live move")
            after = generation(hosts["west"])
            return before == after, f"its generation id was {before}, and is {after}"


conclude(check)
