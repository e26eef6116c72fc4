"""Three voters, whose files give a read error that passes."""

import os
import signal
import subprocess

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
        self.inodes = {}
        s.site("east", {**{name: "catalog,link" for name in VOTERS}, "s1": "storage"})
        need(lambda: s.voters("s1") == VOTERS, 30, "three voters")
        self.load("early")

    def load(self, flock):
        self.s.load("east", flock, {"vm": os.urandom(1 << 20)})

    def folder(self, name):
        return self.s.home / name / "data/catalog"

    def restart_with_passing_error(self, *names):
        """It lasts until the verdict, or until that node's next start."""

        def failures(name):
            return self.s.log(name).count("until it can read its file")

        self.s.stop(*names, how=signal.SIGTERM)
        before = {name: failures(name) for name in names}
        self.inodes |= {name: (self.folder(name) / "catalog.redb").stat().st_ino for name in names}
        self.sectors.write_text("".join(f"{inode} 0\n" for inode in self.inodes.values()))
        for name in names:
            self.s.start(name, env={"LD_PRELOAD": str(self.library)})
        need(lambda: all(failures(name) > before[name] for name in names), 60, "the read errors")

    def verdict(self, flock):
        """Whether `flock` is never missing, and is there once the error has passed, with no restart."""
        s = self.s

        def is_missing():
            return flock not in [it["name"] for it in s.run("ls", "east", timeout=5)["flocks"]]

        if until(is_missing, 10):
            return False, "the site lists its flocks without the confirmed one"
        self.sectors.write_text("")
        if not until(lambda: s.status("east")["healthy"], 90):
            return False, "the site is not healthy after the error has passed"
        worked, said = s.attempt("export", f"east:{flock}@one", s.home / "out")
        return worked, f"the site is healthy; export of the confirmed snapshot: {said}"
