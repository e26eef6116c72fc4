"""A link node's memory stays bounded while a flock with many large initrds moves in, so it neither dies nor stalls under a limit that suffices for the same bytes as disks."""

import os
import resource
import time
from pathlib import Path

from real_guests import killing_qemus, tiny, vm
from sites_by_hand import main
from verdict import (
    SetUpFailed,
)

VMS, MIB, LIMIT = 20, 96, 1536 << 20
LINKS = ["w1", "w2", "w3"]


def peak_mib(s, name):
    text = Path(f"/proc/{s.nodes[name]['process'].pid}/status").read_text()
    return int(text.split("VmHWM:")[1].split()[0]) >> 10 if "VmHWM:" in text else 0


def trial(s, control):
    s.site("east", {"e1": "catalog,link,storage,host"})
    s.site("west", {**dict.fromkeys(LINKS, "catalog,link,storage"), "wh": "host"})
    s.run("site", "pair", "east", "west")
    common = b"".join(os.urandom(256).ljust(4096, b"x") for _ in range(MIB << 8))
    lines = ['name = "f"', vm(s.home, "running")]  # To spare this machine, only one VM runs.
    kernel = tiny() / "vmlinuz"
    for n in range(VMS):  # Each VM's initrd differs from the others in one block.
        (s.home / f"{n}.img").write_bytes(common + os.urandom(4096))
        lines += ["[[vm]]", f'name = "v{n}"', f'kernel = "{kernel}"']
        lines += (
            [f'disks = [{{ name = "d", image = "{n}.img" }}]']
            if control
            else [f'initrd = "{n}.img"', 'disks = [{ name = "d", size = "1MiB" }]']
        )
    (s.home / "f.toml").write_text("\n".join(lines) + "\n")
    s.run("import", s.home / "f.toml", "east", timeout=150)
    for n in range(VMS):
        (s.home / f"{n}.img").unlink()
    for name in LINKS:
        resource.prlimit(s.nodes[name]["process"].pid, resource.RLIMIT_DATA, (LIMIT, LIMIT))
    s.run("launch", "east:f", "--vm", "running")
    before = max(peak_mib(s, name) for name in LINKS)
    s.run("move", "east:f", "west", "--force", "--detach")
    peak, end, ended = 0, time.time() + 90, False

    def dead():
        return [name for name in LINKS if s.exit_status(name) is not None]

    while time.time() < end and not ended and len(dead()) < 2:
        peak = max(peak, *(peak_mib(s, name) for name in LINKS if name not in dead()))
        worked, reply = s.attempt("job", "ls", "east", timeout=10)
        ended = worked and all(job["ended"] for job in reply["jobs"])
        time.sleep(0.2)
    saw = f"{VMS} {'disks' if control else 'initrds'} of {MIB} MiB took a link node from {before} to {peak} MiB"
    if dead():
        why = next(
            (line for line in s.log(dead()[0]).splitlines() if "alloc" in line),
            s.log(dead()[0])[-200:],
        )
        return (
            False,
            f"{saw}; under a limit of {LIMIT >> 20} MiB {' and '.join(dead())} died ({why}), and `status west` gives {s.attempt('status', 'west', timeout=20)[0]}",
        )
    if not ended:
        raise SetUpFailed(f"the move did not end; {saw}")
    return True, f"{saw}, and none died"


main(killing_qemus(trial))
