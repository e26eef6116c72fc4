"""Clocks that a script can step for the processes that it starts. It needs cc: libfaketime can hang under jemalloc."""

import struct
import subprocess
from pathlib import Path

SOURCE = r"""
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t id, struct timespec *now) {
    static volatile long *ahead;
    if (!ahead) ahead = mmap(0, 16, PROT_READ, MAP_SHARED, open(STEPS, O_RDONLY | O_CLOEXEC), 0);
    int failed = syscall(SYS_clock_gettime, id, now);
    if (!failed && (id == CLOCK_REALTIME || id == CLOCK_MONOTONIC)) now->tv_sec += ahead[id == CLOCK_MONOTONIC];
    return failed;
}
"""


class Clock:
    def __init__(self, folder: Path) -> None:
        self.file, library = folder / "clock", folder / "clock.so"
        self.file.write_bytes(bytes(16))
        subprocess.run(
            ["cc", "-shared", "-fPIC", f'-DSTEPS="{self.file}"', "-o", library, "-xc", "-"],
            input=SOURCE,
            text=True,
            check=True,
        )
        self.env = {"LD_PRELOAD": str(library)}

    def set(self, wall_s: int, timers_s: int = 0) -> None:
        """How far ahead the time of day is, and how far the clock that timers use."""
        with open(self.file, "r+b") as file:
            file.write(struct.pack("qq", wall_s, timers_s))


def restart_with_clocks(sites) -> dict[str, Clock]:
    """Gives each node of sites made by hand its own."""
    clocks = {name: Clock(sites.home / name) for name in sites.nodes}
    for name, clock in clocks.items():
        sites.stop(name)
        sites.start(name, env=clock.env)
    return clocks
