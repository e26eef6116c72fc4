"""An import of a file that is written meanwhile is refused, or saves a state that the file had.

Stores to a mapped page that is dirty already leave the modification time alone. A writer puts a rising count in
the last block and then in the first, so the last is at most one ahead. In the control it uses pwrite."""

import mmap
import os
import threading
import time

from partitioned_sites import ALL
from storage_site import StorageSites, main

SIZE, BLOCK = 128 << 20, 4096


def trial(s: StorageSites, control: bool) -> tuple[bool, str]:
    s.site("east", {"e1": ALL})
    file, is_over = s.home / "disk.raw", threading.Event()
    file.write_bytes(bytes(BLOCK) + os.urandom(SIZE - 2 * BLOCK) + bytes(BLOCK))

    def write() -> None:
        with open(file, "r+b") as out, mmap.mmap(out.fileno(), SIZE) as mapped:
            count = 0
            while not is_over.wait(0.001):
                count += 1
                for at in SIZE - BLOCK, 0:
                    if control:
                        os.pwrite(out.fileno(), count.to_bytes(8, "little"), at)
                    else:
                        mapped[at : at + 8] = count.to_bytes(8, "little")

    writer = threading.Thread(target=write)
    writer.start()
    try:
        time.sleep(0.2)
        is_saved, said = s.try_import("shop", file)
    finally:
        is_over.set()
        writer.join()
    if not is_saved:
        return "written to" in str(said), f"the import is refused: {said}"
    s.run("export", "east:shop@s1", s.home / "out")
    saved = (s.home / "out/vm/d.raw").read_bytes()
    first, last = (int.from_bytes(saved[at : at + 8], "little") for at in (0, SIZE - BLOCK))
    return 0 <= last - first <= 1, f"the snapshot has count {first} first and {last} last"


main(trial)
