"""Delays a node's syncs from the very moment at which another node logs a text. Needs cc."""

import subprocess
from pathlib import Path

SOURCE = r"""
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int delayed(long call, int fd) {
    if (syscall(call, fd)) return -1;
    FILE *log = fopen(LOG, "re");
    char line[4096], *cue = 0;
    while (log && !cue && fgets(line, sizeof line, log)) cue = strstr(line, CUE);
    if (log) fclose(log);
    if (cue) usleep(DELAY_MS * 1000);
    return 0;
}
int fsync(int fd) { return delayed(SYS_fsync, fd); }
int fdatasync(int fd) { return delayed(SYS_fdatasync, fd); }
"""


class SlowDisk:
    """Acts on the nodes that are started with its `env`, while the log that it watches has the `cue`."""

    def __init__(self, folder: Path, delay_ms: int, cue: str) -> None:
        self.link, library = folder / "watched-log", folder / "slow.so"
        defines = [f'-DLOG="{self.link}"', f'-DCUE="{cue}"', f"-DDELAY_MS={delay_ms}"]
        build = ["cc", "-shared", "-fPIC", *defines, "-o", library, "-xc", "-"]
        subprocess.run(build, input=SOURCE, text=True, check=True)
        self.env = {"LD_PRELOAD": str(library)}

    def watch(self, log: Path) -> None:
        self.link.symlink_to(log)

    def recover(self) -> None:
        self.link.unlink()
