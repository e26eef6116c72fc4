# Expected to fail
"""After a host's reboot, a VM does not run before the BIOS guest that it comes `after`.

In the control no sector is lost."""

import os
import shutil
import signal
import time
from pathlib import Path

from lose_chunks import lose_by_hand
from sites_by_hand import main
from verdict import need, until

FLOCK = """name = "f"
[[vm]]
name = "db"
memory = "64MiB"
disks = [{ name = "data", image = "data.raw" }, { name = "root", image = "root.raw" }]
[[vm]]
name = "web"
memory = "64MiB"
after = ["db"]
disks = [{ name = "root", image = "root.raw" }]
"""
HALT = b"\xfa\xf4\xeb\xfd".ljust(510, b"\0") + b"\x55\xaa"


def guests(s):
    for line in Path("/proc").glob("[0-9]*/cmdline"):
        try:
            words = line.read_text(errors="replace")
        except OSError:
            continue
        if "qemu-system" in words.split("\0")[0] and f"{s.home}/" in words:
            yield int(line.parent.name)


def trial(s, control):
    def running():
        return [vm["name"] for vm in s.run("show", "east:f")["vms"] if vm["state"] == "running"]

    s.site("east", {"e": "catalog,link,storage", "h": "host"})
    data = os.urandom(1 << 20)
    (s.home / "root.raw").write_bytes(HALT + os.urandom((1 << 20) - 512))
    (s.home / "data.raw").write_bytes(data)
    (s.home / "f.toml").write_text(FLOCK)
    s.run("import", "f.toml", "east", "--snapshot", "one")
    s.run("launch", "east:f")
    try:
        s.stop("h")
        for pid in need(lambda: list(guests(s)), 0, "the guests"):
            os.kill(pid, signal.SIGKILL)
        time.sleep(1)
        shutil.rmtree(s.home / "h/r")
        if not control:
            lose_by_hand(s, data[100:200])
        s.stop("e"), s.start("e"), s.start("h")
        first = until(running, 45, 0.5)
        vms = [(vm["name"], vm["state"], vm["error"]) for vm in s.run("show", "east:f")["vms"]]
        return first != ["web"], f"after the reboot: {vms}"
    finally:
        s.attempt("stop", "east:f", "--force", timeout=30)


main(trial)
