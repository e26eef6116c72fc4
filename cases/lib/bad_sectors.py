"""Makes reads of chosen places in files fail. Needs cc."""

import subprocess

# A read of one of the listed places, each an inode and an offset, fails as on a bad sector.
SOURCE = r"""
#include <errno.h>
#include <stdio.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int fd, void *into, size_t bytes, long at) {
    FILE *list = fopen(SECTORS, "r");
    struct stat file;
    long inode, offset, is_bad = 0;
    fstat(fd, &file);
    while (list && fscanf(list, "%ld %ld", &inode, &offset) == 2)
        is_bad |= inode == file.st_ino && at <= offset && offset < at + (long)bytes;
    if (list) fclose(list);
    return is_bad ? (errno = EIO, -1) : syscall(SYS_pread64, fd, into, bytes, at);
}
"""


def prepare(sites):
    """Returns the file that lists the places, and the library for LD_PRELOAD."""
    sectors, library = sites.home / "sectors", sites.home / "sectors.so"
    build = ["cc", "-shared", "-fPIC", f'-DSECTORS="{sectors}"', "-o", library, "-xc", "-"]
    subprocess.run(build, input=SOURCE, text=True, check=True)
    return sectors, library
