"""Area: guests. `status` names a VM that does not start, and with `--restart-after` it is tried on another host.

With `--control`, the rebooted host's hypervisor works."""

import os
import shutil
import signal

from failing_starts import found_failing
from hooked_hosts import ending_guests, guests
from lost_hosts import PATIENCE_S, problems
from sites_by_hand import Sites, main
from verdict import need, until

# Over the longest pause between two tries.
WATCH_S = 40


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    found_failing(s, "ab")
    s.load("east", "shop", {"db": bytes(1 << 20)})
    host = s.run("launch", "east:shop", "--disks-only")["vms"][0]["host"]
    s.stop(host)
    guest = s.home / f"{host}.db.guest"
    os.kill(int(guest.read_text()), signal.SIGKILL)
    guest.unlink()
    shutil.rmtree(s.home / host / "r")
    if not control:
        (s.home / f"{host}.fails").touch()
    s.start(host)
    need(lambda: guests(s) or (s.home / "db.tried").exists(), PATIENCE_S, "the start hook")
    s.run("site", "set", "east", "--restart-after", "5s")
    is_right = until(lambda: guests(s) or "should run" in problems(s), WATCH_S)
    vm, status = s.run("show", "east:shop")["vms"][0], s.status("east")
    return bool(is_right), (
        f"guests: {guests(s)}; the VM is {vm['state']} ({vm.get('error')}); "
        f"healthy: {status['healthy']}, with the problems {status['problems']}"
    )


main(ending_guests(trial))
