"""Once `verify` finds that no copy of a chunk can be read, `status` names the snapshot for as long as that is so.

Needs cc."""

import os
import subprocess

from sites_by_hand import main
from verdict import need, until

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
STORES = [f"s{n}" for n in range(int(os.environ.get("STORES", "3")))]


def trial(sites, control):  # In the control the copies are zeroed instead.
    sectors, library = sites.home / "sectors", sites.home / "sectors.so"
    build = ["cc", "-shared", "-fPIC", f'-DSECTORS="{sectors}"', "-o", library, "-xc", "-"]
    subprocess.run(build, input=SOURCE, text=True, check=True)
    sites.found("east", "c", "catalog,link")
    for name in STORES:
        sites.join("east", name, "storage", start=False)
        sites.start(name, env={"LD_PRELOAD": str(library)})
    sites.settle("east")
    image = os.urandom(4 << 20)
    sites.load("east", "f", {"vm": image})
    sites.settle("east")
    packs = [pack for name in STORES for pack in (sites.home / name / "data/store/packs").iterdir()]
    places = [(pack, at) for pack in packs if (at := pack.read_bytes().find(image[:64])) >= 0]
    for pack, at in places if control else ():
        with open(pack, "r+b") as file:
            file.seek(at)
            file.write(bytes(64))
    if not control:
        sectors.write_text("".join(f"{pack.stat().st_ino} {at}\n" for pack, at in places))

    need(lambda: not sites.attempt("verify", "east:f@one")[0], 0, "verify to fail")
    forgot = until(lambda: (now := sites.status("east"))["healthy"] and now, 30, 1)
    if not forgot:
        return True, f"status names {sites.status('east')['damaged']}"
    return False, (
        f"after verify had failed, status is {forgot['state']} with problems {forgot['problems']}; "
        f"export: {sites.attempt('export', 'east:f@one', sites.home / 'out')[1]}"
    )


main(trial)
