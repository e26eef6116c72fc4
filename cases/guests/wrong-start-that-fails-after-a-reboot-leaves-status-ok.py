"""A start can fail when no job is waiting for it. `status` must name that VM, and the site must then try it again.

The guest's host loses power, and its QEMU fails when it is back. In the control QEMU works."""

from bios_disks import entry, flock_of, write_disks
from lost_hosts import AFTER_S, PATIENCE_S, await_nodes, found, problems
from real_guests import kill_qemus, killing_qemus
from sites_by_hand import Sites, main
from verdict import until

QEMU = """#!/bin/sh
case "$*" in *launches*) [ ! -e {fault} ] || {{ echo "cannot set up guest memory" >&2; exit 1; }};; esac
exec qemu-system-x86_64 "$@"
"""


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def runs() -> bool:
        return s.run("show", "east:f")["vms"][0]["state"] == "running"

    def is_named() -> bool:
        return "default/f: VM web" in problems(s)

    found(s, stores="a", hosts="a")
    qemu, fault, settings = s.home / "qemu", s.home / "fault", s.home / "h1/node/node.toml"
    qemu.write_text(QEMU.format(fault=fault))
    qemu.chmod(0o755)
    write_disks(s.home, 1)
    (s.home / "f.toml").write_text(flock_of(entry("web", "root")))
    s.run("import", "f.toml", "east")
    s.run("launch", "east:f")

    s.stop("h1")
    kill_qemus(s)
    lines = [it for it in settings.read_text().splitlines() if not it.startswith("qemu ")]
    settings.write_text("\n".join(lines).replace("[host]", f'[host]\nqemu = "{qemu}"') + "\n")
    if not control:
        fault.touch()
    s.start("h1")
    await_nodes(s)
    if not until(lambda: runs() or is_named(), 60):
        return False, f"the VM does not run, and status says {problems(s)!r}"
    fault.unlink(missing_ok=True)
    s.run("site", "set", "east", "--restart-after", f"{AFTER_S}s")
    is_right = until(lambda: runs() and not is_named(), PATIENCE_S)
    return bool(is_right), f"it runs: {runs()}; status says {problems(s)!r}"


main(killing_qemus(trial))
