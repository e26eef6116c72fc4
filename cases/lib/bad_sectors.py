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


def found(sites, stores):
    """Founds east with these storage nodes under the library. Returns the file that lists the places."""
    sectors, library = prepare(sites)
    sites.found("east", "c", "catalog,link")
    for name in stores:
        sites.join("east", name, "storage", start=False)
        sites.start(name, env={"LD_PRELOAD": str(library)})
    sites.settle("east")
    return sectors


def places_of(sites, stores, needle):
    """Each pack of these nodes that has these bytes, with their offset."""
    packs = [pack for name in stores for pack in (sites.home / name / "data/store/packs").iterdir()]
    return [(pack, at) for pack in packs if (at := pack.read_bytes().find(needle)) >= 0]


def rot(sites, stores, needle):
    """Zeroes these bytes in these nodes' packs."""
    for pack, at in places_of(sites, stores, needle):
        with open(pack, "r+b") as file:
            file.seek(at), file.write(bytes(len(needle)))


def spoil(sectors, places):
    sectors.write_text("".join(f"{pack.stat().st_ino} {at}\n" for pack, at in places))
