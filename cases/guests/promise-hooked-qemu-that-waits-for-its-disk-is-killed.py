# Takes 2 minutes
"""Under a QEMU hook, a moved guest starts by itself after its source has been paused for 90 s while QEMU opened its disks.

QEMU reads each disk's first sector before its monitor answers. In the control the pause lasts 20 s."""

import os
import signal
import time

from real_guests import killing_qemus
from sites_by_hand import Sites, main
from verdict import need, until

DISKS = 8
# As a hook does that hands QEMU to systemd, it exits once the monitor listens.
HOOK = """#!/bin/sh
cd {home}
[ "$FLOCKSHIFT_ACTION" != kill ] || {{ kill -9 "$(cat pid)"; exit 0; }}
touch asked; until [ -e go ]; do sleep 0.1; done
shift 2; drives=
for uri; do drives="$drives -drive if=virtio,format=raw,werror=stop,rerror=stop,file=$uri"; done
setsid qemu-system-x86_64 -M q35 -nodefaults -display none -m 64 -S -pidfile {home}/pid $drives \\
  -qmp "unix:$FLOCKSHIFT_MONITOR,server=on,wait=off" </dev/null >qemu.log 2>&1 &
until [ -S "$FLOCKSHIFT_MONITOR" ]; do sleep 0.1; done
"""


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    (hook := s.home / "hook").write_text(HOOK.format(home=s.home))
    hook.chmod(0o755)
    roles = "catalog,link,storage,host"
    s.found("east", "e1", roles)
    s.found("west", "w1", roles, more=["--qemu-hook", hook])
    s.run("site", "pair", "east", "west")
    disks = []
    for n in range(DISKS):
        (s.home / f"d{n}.raw").write_bytes(os.urandom(4 << 20))
        disks.append(f'{{ name = "d{n}", image = "d{n}.raw", format = "raw" }}')
    (s.home / "f.toml").write_text(f'name = "f"\n[[vm]]\nname = "a"\ndisks = [{", ".join(disks)}]')
    s.run("import", "f.toml", "east")
    s.run("link", "cap", "east", "west", "100kbit")
    job = s.run("move", "east:f", "west", "--disks-only", "--detach")["job"]
    need((s.home / "asked").exists, 120, "the hook")
    s.signal("e1", signal.SIGSTOP)
    (s.home / "go").touch()
    time.sleep(20 if control else 90)
    s.signal("e1", signal.SIGCONT)

    def vm() -> dict:
        return s.run("show", "west:f")["vms"][0]

    is_running = bool(until(lambda: vm()["state"] == "running", 60, 1))
    move = s.run("job", "show", job)
    return is_running, f"the VM is {vm()['state']}, and the move {move['state']}: {move['error']}"


main(killing_qemus(trial))
