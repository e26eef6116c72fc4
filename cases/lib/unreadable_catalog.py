"""Three voters, whose files give a read error that passes."""

import os
import signal
import subprocess
import time

import bad_sectors
from verdict import need, until

VOTERS = ["c0", "c1", "c2"]
CRASH = r"""
#define _GNU_SOURCE
#include <signal.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pwrite64(int fd, const void *from, size_t bytes, off64_t at) {
    if (memmem(from, bytes, "latecomer", 9)) raise(SIGKILL);
    return syscall(SYS_pwrite64, fd, from, bytes, at);
}
"""


def crash_library(s):
    """For LD_PRELOAD. The node dies just before it would store the name `latecomer`."""
    build = ["cc", "-shared", "-fPIC", "-o", s.home / "crash.so", "-xc", "-"]
    subprocess.run(build, input=CRASH, text=True, check=True)
    return str(s.home / "crash.so")


class Voters:
    def __init__(self, s):
        self.s = s
        self.sectors, self.library = bad_sectors.prepare(s)
        self.lasting = ""  # Bad sectors that do not pass.
        s.site("east", {**{name: "catalog,link" for name in VOTERS}, "s1": "storage"})
        need(lambda: s.voters("s1") == VOTERS, 30, "three voters")
        self.load("early")

    def load(self, flock):
        self.s.load("east", flock, {"vm": os.urandom(1 << 20)})

    def folder(self, name):
        return self.s.home / name / "data/catalog"

    def restart_with_passing_error(self, *names, preload=""):
        def asides():
            return {f.stat().st_ino for n in names for f in self.folder(n).glob("*unreadable*")}

        self.s.stop(*names, how=signal.SIGTERM)
        inodes = {(self.folder(name) / "catalog.redb").stat().st_ino for name in names}
        self.sectors.write_text(self.lasting + "".join(f"{inode} 0\n" for inode in inodes))
        for name in names:
            self.s.start(name, env={"LD_PRELOAD": f"{self.library} {preload}"})
        time.sleep(2 * len(names))
        need(lambda: inodes <= asides(), 60, "the files to be set aside", 1)
        self.sectors.write_text(self.lasting)

    def verdict(self, flock):
        """Whether `flock` is there once all have been restarted, as their logs advise."""
        s = self.s
        until(lambda: s.run("status", "east", timeout=5)["healthy"], 10)
        s.stop(*VOTERS, how=signal.SIGTERM)
        for name in VOTERS:
            s.start(name)
        s.settle("east")
        worked, said = s.attempt("export", f"east:{flock}@one", s.home / "out")
        return worked, f"the site is healthy; export of the confirmed snapshot: {said}"
