"""An import of a block device that is written meanwhile is refused, as that of a file is, or saves a state that the device had.

A writer that has claimed the device, as a mount does, puts a rising count in its last block and then in its first. So the first
never has the higher count, and the last is at most one ahead. Needs root. In the control the image is the file itself."""

import os
import subprocess
import threading

from partitioned_sites import ALL
from storage_site import StorageSites, main
from verdict import require_root

SIZE, BLOCK = 128 << 20, 4096


def trial(s: StorageSites, control: bool) -> tuple[bool, str]:
    require_root()
    s.site("east", {"e1": ALL})
    file, is_over = s.home / "disk.raw", threading.Event()
    file.write_bytes(bytes(BLOCK) + os.urandom(SIZE - 2 * BLOCK) + bytes(BLOCK))
    device = subprocess.check_output(["losetup", "--find", "--show", file], text=True).strip()
    image = file if control else device

    def write() -> None:
        out, count = os.open(image, os.O_WRONLY | (0 if control else os.O_EXCL)), 0
        while not is_over.wait(0.001):
            count += 1
            for at in SIZE - BLOCK, 0:
                os.pwrite(out, count.to_bytes(8, "little"), at)
        os.close(out)

    writer = threading.Thread(target=write)
    writer.start()
    try:
        is_saved, said = s.try_import("shop", image)
    finally:
        is_over.set()
        writer.join()
        subprocess.run(["losetup", "--detach", device], check=True)
    if not is_saved:
        return True, f"the import is refused: {said}"
    s.run("export", "east:shop@s1", s.home / "out")
    saved = (s.home / "out/vm/d.raw").read_bytes()
    first, last = (int.from_bytes(saved[at : at + 8], "little") for at in (0, SIZE - BLOCK))
    return 0 <= last - first <= 1, f"the snapshot has count {first} first and {last} last"


main(trial)
