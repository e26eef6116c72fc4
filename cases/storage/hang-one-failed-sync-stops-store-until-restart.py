"""A store whose disk failed its syncs for a moment takes an import once that has passed, with no restart.

Needs cc. In the control no sync fails."""

import os
import subprocess

from sites_by_hand import Sites, main
from verdict import until

SOURCE = r"""
#include <errno.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) { return access(FAILING, F_OK) ? syscall(SYS_fdatasync, fd) : (errno = EIO, -1); }
"""


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def imports(flock: str) -> bool:
        try:
            s.load("east", flock, {"a": os.urandom(4096)}, timeout=10)
        except (RuntimeError, subprocess.TimeoutExpired) as error:
            errors.append(str(error))
            return False
        return True

    errors: list[str] = []
    failing, library = s.home / "failing", s.home / "failing.so"
    build = ["cc", "-shared", "-fPIC", f'-DFAILING="{failing}"', "-o", library, "-xc", "-"]
    subprocess.run(build, input=SOURCE, text=True, check=True)
    s.found("east", "c", "catalog,link")
    s.join("east", "s1", "storage", start=False)
    s.start("s1", env={"LD_PRELOAD": str(library)})
    s.settle("east")
    if not control:
        failing.touch()
    imports("during")
    failing.unlink(missing_ok=True)
    if until(lambda: imports("after"), 15, 1):
        return True, "the next import was taken"
    return False, errors[-1]


main(trial)
