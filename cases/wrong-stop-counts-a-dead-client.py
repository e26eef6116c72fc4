# Expected to fail: see the known issues in the README.
"""An NBD client that has gone no longer counts as connected, however many of its reads were waiting, so `stop` works."""

import struct
import time

from arriving_with_link_cut import arriving, outcome
from verdict import (
    CONTROL,
    report,
)

# A connection takes in 32 MiB of requests at most. The control stays under that.
READS = 31 if CONTROL else 32


def main() -> tuple[int, str]:
    with arriving() as (site, disk):
        for n in range(READS):
            disk.sock.sendall(struct.pack(">IHHQQI", 0x25609513, 0, 0, n, (12 + n) << 20, 1 << 20))
        time.sleep(1)
        disk.close()
        began = time.time()
        while True:
            stop, stopping = outcome(site, 60, "stop", "west:f")
            if stop == "done":
                return 0, f"with {READS} MiB of reads left by a client that had gone, {stopping}"
            if time.time() - began > 60:
                return (
                    1 if "connected" in stopping else 2
                ), f"60 s after the only client had gone, {stopping}"
            time.sleep(5)


report(main)
