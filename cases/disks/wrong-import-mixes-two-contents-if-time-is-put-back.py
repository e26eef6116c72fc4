"""An import is one instant of its disk, or fails.

While the import is paused, a writer changes the image's first and last block, and puts its modification time back, as
`rsync --inplace --times` may. In the control only the image's mode changes, as when libvirt starts another guest on a
shared base, and the import must succeed."""

import os
import signal
import subprocess

from partitioned_sites import ALL
from storage_site import StorageSites, main
from verdict import need

SIZE, NEW = 400 << 20, b"new" * 1000


def trial(s: StorageSites, control: bool) -> tuple[bool, str]:
    s.site("east", {"e1": ALL})
    image = s.home / "a.raw"
    image.write_bytes(os.urandom(SIZE))
    disks = '{ name = "a", image = "a.raw" }'
    (s.home / "f.toml").write_text(f'name = "f"\n[[vm]]\nname = "vm"\ndisks = [{disks}]\n')
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[:2]))
    line = ["taskset", "-c", cores, s.program, "import", s.home / "f.toml", "east"]
    run = subprocess.Popen(line, env=s.env, stderr=subprocess.PIPE, text=True)

    def read_mib() -> int:
        return int(open(f"/proc/{run.pid}/io").read().split()[1]) >> 20

    need(lambda: read_mib() > 80, 120, "the upload", 0.002)
    run.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, run.pid, os.WSTOPPED)
    is_midway, before = read_mib() < 300, image.stat()
    if control:
        image.chmod(0o600)
    else:
        with image.open("r+b") as file:
            for offset in 0, SIZE - len(NEW):
                os.pwrite(file.fileno(), NEW, offset)
        os.utime(image, ns=(before.st_atime_ns, before.st_mtime_ns))
    run.send_signal(signal.SIGCONT)
    errors = run.communicate(timeout=300)[1].strip()
    need(lambda: is_midway, 0, "a pause before the last read")
    is_right = run.returncode == 0 if control else "was written to" in errors
    return is_right, f"the import ended with status {run.returncode}: {errors}"


main(trial)
