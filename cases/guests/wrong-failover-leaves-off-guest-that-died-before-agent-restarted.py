"""A guest whose QEMU died still counts as running once its host's agent has restarted, so a failover starts it.

In the control the agent does not restart."""

import os
import signal
import subprocess
from contextlib import suppress

from bios_disks import entry, flock_of, printing, write_disks
from failed_over import FAILOVER, run_plan
from partitioned_sites import ALL
from sites_by_hand import Sites, main
from verdict import need, until


def kill_guests(s: Sites) -> None:
    found = subprocess.run(["pgrep", "-f", f"qemu-system.*{s.home}/"], capture_output=True)
    for pid in found.stdout.split():
        with suppress(ProcessLookupError):
            os.kill(int(pid), signal.SIGKILL)


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.site("east", {"e1": "catalog,link,storage", "h": "host"})
    s.site("west", {"w1": ALL})
    s.run("site", "pair", "east", "west")
    write_disks(s.home, 1, printing(b"BOOTED"))
    (s.home / "f.toml").write_text(flock_of(entry("db", "root")))
    s.run("import", "f.toml", "east")
    try:
        s.run("launch", "east:f")
        s.run("copy", "east:f", "west")
        need(lambda: s.run("show", "east:f")["vms"][0]["state"] == "running", 60, "the boot")
        kill_guests(s)
        need(lambda: s.run("show", "east:f")["vms"][0]["error"], 60, "the host to notice")
        if not control:
            s.stop("h")
            s.start("h")
        until(lambda: not s.run("show", "west:f")["at_home"]["running"], 30, 1)
        s.stop("e1", "h")
        plan = run_plan(s, *FAILOVER, "--even-if-up")
        state = s.run("show", "west:f")["state"]
        return state == "running", f"the failover is {plan['state']}, and the flock is {state}"
    finally:
        s.stop(*s.nodes)
        kill_guests(s)


main(trial)
