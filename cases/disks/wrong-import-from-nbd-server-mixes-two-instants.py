"""An import from an NBD server whose disk is written meanwhile is refused, or saves a state that the disk had.

A writer puts a rising count in the last block and then in the first, so the first never has the higher count,
and the last is at most one ahead. In the control nothing writes, and the import must succeed."""

import os
import subprocess
import threading

from partitioned_sites import ALL
from storage_site import StorageSites, main
from verdict import need

SIZE, BLOCK = 128 << 20, 4096


def trial(s: StorageSites, control: bool) -> tuple[bool, str]:
    s.site("east", {"e1": ALL})
    file, socket, is_over = s.home / "disk.raw", s.home / "nbd", threading.Event()
    file.write_bytes(bytes(BLOCK) + os.urandom(SIZE - 2 * BLOCK) + bytes(BLOCK))

    def write() -> None:
        with open(file, "r+b") as out:
            count = 0
            while not control and not is_over.wait(0.001):
                count += 1
                for at in SIZE - BLOCK, 0:
                    os.pwrite(out.fileno(), count.to_bytes(8, "little"), at)

    server = subprocess.Popen(["qemu-nbd", "--read-only", "-f", "raw", "--socket", socket, file])
    writer = threading.Thread(target=write)
    writer.start()
    try:
        need(socket.exists, 30, "the server")
        is_saved, said = s.try_import("shop", f"nbd+unix:///?socket={socket}")
    finally:
        is_over.set()
        writer.join()
        server.kill()
        server.wait()
    if not is_saved:
        return not control and "written to" in str(said), f"the import is refused: {said}"
    s.run("export", "east:shop@s1", s.home / "out")
    saved = (s.home / "out/vm/d.raw").read_bytes()
    first, last = (int.from_bytes(saved[at : at + 8], "little") for at in (0, SIZE - BLOCK))
    return 0 <= last - first <= 1, f"the snapshot has count {first} first and {last} last"


main(trial)
