"""A paused host whose VM has been restarted elsewhere, and written to there, answers no read with the old bytes when it
wakes. One that has kept its VM answers them all.

In the control the VM stays both times."""

import signal
import struct
import time

from lost_hosts import AFTER_S, BLOCK, PATIENCE_S, Served, await_down, block, found
from nbd import READ, Disk
from sites_by_hand import Sites, main
from verdict import need

READS = 16


def read_on_waking(s: Sites, host: str, disk: Disk) -> list[bytes]:
    """Queues reads of the first block, wakes the host, and returns what it answers with no error."""
    disk.sock.sendall(struct.pack(">IHHQQI", 0x25609513, 0, READ, 1, 0, BLOCK) * READS)
    s.signal(host, signal.SIGCONT)
    answers = []
    with disk.sock.makefile("rb") as replies:
        for _ in range(READS):
            try:
                if len(head := replies.read(16)) == 16 and head[4:8] == bytes(4):
                    answers.append(replies.read(BLOCK))
            except ConnectionError:
                break
    return answers


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    found(s, stores="abc", hosts="ab")
    flock = Served(s, "shop")
    old, disk = flock.host, Disk(flock.uri, timeout=PATIENCE_S)
    disk.write(0, block(1))

    s.signal(old, signal.SIGSTOP)
    await_down(s, old)
    time.sleep(2)
    if (kept := read_on_waking(s, old, disk)) != [block(1)] * READS:
        return False, f"a host that kept its VM gave {kept.count(block(1))} right answers"
    if control:
        return True, "every read was answered"

    s.signal(old, signal.SIGSTOP)
    s.run("site", "set", "east", "--restart-after", f"{AFTER_S}s")
    need(flock.await_restart, 0, "the restart")
    Disk(flock.uri).write(0, block(2))
    stale = read_on_waking(s, old, disk).count(block(1))
    return not stale, f"{stale} of {READS} reads gave the bytes from before the new host's write"


main(trial)
