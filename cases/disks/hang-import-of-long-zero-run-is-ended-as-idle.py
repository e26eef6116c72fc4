"""An import that is busy reading is not ended as idle, even if all that it reads for 80 minutes is zeros.

The source is an NBD server that reports no holes, as a VHDX or a block device reports none. Stepped clocks
make the 80 minutes pass in about one, for the site and the client alike. The control has data all through.
"""

import itertools
import os
import socket
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from client_tools import finish, start
from cluster import cluster, scratch_folder
from stepped_clock import Clock
from verdict import (
    CONTROL,
    conclude,
)

SIZE, EVERY = 6 << 30, 1 << 20
STEPS, STEP_S, REAL_STEP_S = 120, 40, 0.5
SITE_STEPS_AT_ONCE = 24


def serve(listener: socket.socket, hurry: threading.Event, reads: list[float]) -> None:
    link, turn = listener.accept()[0], threading.Lock()
    take = link.makefile("rb").read
    link.sendall(b"NBDMAGICIHAVEOPT\0\1")
    take(4)
    while True:
        _, option, length = struct.unpack(">QII", take(16))
        take(length)
        head = struct.pack(">QI", 0x3E889045565A9, option)
        if option == 7:
            link.sendall(
                head + struct.pack(">IIHQH", 3, 12, 0, SIZE, 3) + head + struct.pack(">II", 1, 0)
            )
            break
        link.sendall(head + struct.pack(">II", 1 << 31 | 1, 0))

    def answer(cookie: int, offset: int, length: int) -> None:
        hurry.wait(0.2)
        body = bytearray(length)
        for at in range(offset + -offset % EVERY, offset + length - 8, EVERY):
            if CONTROL or at in (0, SIZE - EVERY):
                struct.pack_into(">Q", body, at - offset, at + 1)
        with turn:
            link.sendall(struct.pack(">IIQ", 0x67446698, 0, cookie))
            link.sendall(body)
        reads.append(time.time())

    with ThreadPoolExecutor(8) as pool:
        while len(request := take(28)) == 28:
            _, _, kind, *read = struct.unpack(">IHHQQI", request)
            if kind == 0:
                pool.submit(answer, *read)


def check() -> tuple[bool, str]:
    with scratch_folder() as folder, scratch_folder() as other:
        site_clock, client_clock = Clock(folder), Clock(other)
        os.environ.update(site_clock.env)
        with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB") as c:
            listener, hurry, reads = socket.socket(socket.AF_UNIX), threading.Event(), []
            listener.bind(str(folder / "nbd"))
            listener.listen()
            threading.Thread(target=serve, args=(listener, hurry, reads), daemon=True).start()
            file = folder / "f.toml"
            disk = f'{{ name = "d", image = "nbd+unix:///?socket={folder}/nbd" }}'
            file.write_text(f'name = "f"\n[[vm]]\nname = "vm"\ndisks = [{disk}]\n')

            # On one processor, the client has few reads under way.
            processors = os.sched_getaffinity(0)
            os.environ.update(client_clock.env)
            os.sched_setaffinity(0, {max(processors)})
            client = start(c, "import", file, "east")
            os.sched_setaffinity(0, processors)
            del os.environ["LD_PRELOAD"]
            try:
                time.sleep(3)
                for step in range(1, STEPS + 1):
                    if client.poll() is not None:
                        raise RuntimeError(
                            f"the import ended early, at step {step}: {finish(client)}"
                        )
                    client_clock.set(step * STEP_S, step * STEP_S)
                    if step % SITE_STEPS_AT_ONCE == 0:
                        site_clock.set(step * STEP_S, step * STEP_S)
                    time.sleep(REAL_STEP_S)
                time.sleep(3)
                hurry.set()
                status, reply = finish(client, 100)
            finally:
                client.kill()
            gap = max(later - earlier for earlier, later in itertools.pairwise(reads))
            if status == 0:
                return (
                    True,
                    f"the import went on for 80 minutes, made {len(reads)} reads and was committed",
                )
            if "idle" not in reply["error"]:
                raise RuntimeError(reply["error"])
            return (
                False,
                f"after {len(reads)} reads, at most {gap:.1f} s apart, the import failed: {reply['error']}",
            )


conclude(check)
