"""One guest under the packaged QEMU hook and root's libvirt, whose QEMU is another user."""

import shutil
from pathlib import Path

from one_host import import_flock, set_host
from own_libvirt import DOMAIN
from real_guests import tiny, vm
from sites_by_hand import Sites
from verdict import need

NAME = "default:f:a"
FILES = Path("/run/files")
CONSOLE = FILES / "a.console"
HOOK = f'#!/bin/sh\nPATH={FILES}:$PATH FLOCKSHIFT_DOMAINS={FILES} exec libvirt-qemu "$@"\n'


def run_folder(s: Sites) -> Path:
    return Path(f"/run/flockshift-{s.home.name}")


def launch_domain(s: Sites, words: str = "") -> None:
    """Founds east with the host `h`, and launches `east:f`. Needs `system_libvirt`."""
    run_folder(s).mkdir(0o710)
    (FILES / "default/f").mkdir(parents=True)
    for hook in "libvirt-qemu", "libvirt-start":
        (FILES / hook).symlink_to(Path(f"packaging/{hook}.sh").resolve())
    (FILES / "flockshift").symlink_to(s.program.resolve())
    (FILES / "hook").write_text(HOOK)
    (FILES / "hook").chmod(0o755)
    s.found("east", "c", "catalog,link,storage")
    s.join("east", "h", "host", start=False)
    set_host(s, run_dir=run_folder(s), qemu_hook=FILES / "hook")
    s.start("h")
    s.settle("east")
    import_flock(s, vm(s.home, "a"))
    xml = DOMAIN.format(
        kernel=shutil.copy(tiny() / "vmlinuz", FILES),
        initrd=shutil.copy(s.home / "a.initrd", FILES),
        words=f"rdinit=/start {words}",
        console=CONSOLE,
    )
    (FILES / "default/f/a.xml").write_text(xml)
    s.run("launch", "east:f", "--disks-only", timeout=300)
    need(lambda: b"boot 1" in CONSOLE.read_bytes(), 120, "the guest to boot")
