"""A voter that is restarted for a failed fsync keeps its catalog, also if its first read of the file fails.

It runs loss-catalog-restart-after-failed-sync-trusts-page-cache with that fault added. The control leaves it out."""

import os
import runpy
import subprocess
import tempfile
from pathlib import Path

from verdict import CONTROL, enter_namespace

# strace counts calls by the thread, so it would fail later reads too.
FAULT = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_node;

__attribute__((constructor)) static void note_command(int count, char **words) {
    is_node = count > 2 && !strcmp(words[1], "node") && !strcmp(words[2], "run");
}

ssize_t pread64(int fd, void *out, size_t length, off64_t at) {
    static int has_failed;
    char link[64], path[4096] = {0};
    sprintf(link, "/proc/self/fd/%d", fd);
    if (is_node && !has_failed && readlink(link, path, sizeof path - 1) > 0
        && strstr(path, "catalog.redb")) {
        has_failed = 1;
        errno = EIO;
        return -1;
    }
    return syscall(SYS_pread64, fd, out, length, at);
}
"""

enter_namespace(own_network=False)
with tempfile.TemporaryDirectory() as folder:
    if not CONTROL:
        library = f"{folder}/fault.so"
        build = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library]
        subprocess.run(build, input=FAULT, text=True, check=True)
        os.environ["LD_PRELOAD"] = library
    case = Path(__file__).with_stem("loss-catalog-restart-after-failed-sync-trusts-page-cache")
    runpy.run_path(str(case))
