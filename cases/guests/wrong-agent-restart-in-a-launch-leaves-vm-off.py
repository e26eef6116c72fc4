"""A VM boots though its agent is killed and restarted while its QEMU is starting. It must not show as
having powered itself off. With --control the agent is killed a moment later, once the guest runs."""

import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from one_host import import_flock, set_host, states, vms, writes_on
from real_guests import killing_qemus, vm
from sites_by_hand import Sites, main
from verdict import need, until

# QEMU reads this file after it has opened its disks, and before its monitor answers.
SLOW_QEMU = '#!/bin/sh\nexec qemu-system-x86_64 "$@" -fw_cfg name=opt/gate,file={}\n'


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    gate, qemu = s.home / "gate", s.home / "qemu"
    os.mkfifo(gate)
    qemu.write_text(SLOW_QEMU.format(gate))
    qemu.chmod(0o755)
    s.found("east", "c", "catalog,link,storage")
    s.join("east", "h", "host", start=False)
    set_host(s, qemu=qemu)
    s.start("h")
    s.settle("east")
    import_flock(s, vm(s.home, "a", "flock=write"))

    def open_gate() -> int | None:
        with suppress(OSError):
            return os.open(gate, os.O_WRONLY | os.O_NONBLOCK)
        return None

    with ThreadPoolExecutor() as pool:
        launch = pool.submit(s.attempt, "launch", "east:f")
        writer = need(open_gate, 60, "QEMU to start")
        gate.unlink()
        gate.write_text("open")
        if not control:
            s.stop("h")
        os.write(writer, b"open")
        os.close(writer)
        if control:
            launch.result()
            s.stop("h")
        s.start("h")
        is_launched, said = launch.result()
    runs = until(lambda: vms(s)[0]["state"] == "running", 60)
    return bool(runs) and writes_on(vms(s)[0]["console"], 120), (
        f"the VM is {states(s)}; launch said: {'done' if is_launched else said}"
    )


main(killing_qemus(trial))
