"""An import that gets one Ctrl-C while it opens its images leaves no `qemu-nbd` that locks one."""

import os
import random
import signal
import subprocess
import time
from contextlib import suppress
from pathlib import Path

from partitioned_sites import ALL
from sites_by_hand import main
from verdict import shell, until

VMS, TRIES = 30, 40
SIGNAL = signal.Signals[os.environ.get("SIGNAL", "SIGINT")]


def trial(s, control):  # In the control the imports run to their end.
    def servers():
        found = []
        for process in Path("/proc").glob("[0-9]*"):
            with suppress(OSError):
                line = (process / "cmdline").read_bytes()
                if line.startswith(b"qemu-nbd") and f"{s.home}/".encode() in line:
                    found.append(int(process.name))
        return found

    def is_locked(image):
        opened = subprocess.run(["qemu-io", "-c", "quit", image], capture_output=True)
        return b"lock" in opened.stderr

    s.site("east", {"e1": ALL})
    images, vms = [s.home / f"v{n}.vmdk" for n in range(VMS)], ""
    for image in images:
        shell("qemu-img", "create", "-f", "vmdk", image, "16M")
        vms += f'[[vm]]\nname = "{image.stem}"\ndisks = [{{ name = "d", image = "{image}" }}]\n'
    try:
        for number in range(TRIES):
            (s.home / "f.toml").write_text(f'name = "f{number}"\n{vms}')
            command = [s.program, "import", s.home / "f.toml", "east"]
            quiet = dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            with subprocess.Popen(command, env=s.env, start_new_session=True, **quiet) as running:
                if not control:
                    until(servers, 2, 0.001)
                    time.sleep(random.uniform(0, 0.05))
                    os.killpg(running.pid, SIGNAL)  # As a terminal does.
        time.sleep(5)
        left, locked = servers(), [image.name for image in images if is_locked(image)]
        return not left, f"{TRIES} imports left {len(left)} qemu-nbd; QEMU cannot open {locked}"
    finally:
        for pid in servers():
            os.kill(pid, signal.SIGKILL)


main(trial)
