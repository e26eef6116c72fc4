"""A hooked QEMU that is paused cannot say where its guest writes. A snapshot then fails within a minute,
and a forced move goes on. In the control QEMU is back after two seconds, and the snapshot waits for it."""

import os
import signal
import threading
import time

from overlaid_guest import writing_guest
from real_guests import qemus
from verdict import CONTROL, conclude


def check() -> tuple[bool, str]:
    with writing_guest() as guest:
        (qemu,) = qemus(guest.c)
        os.kill(qemu, signal.SIGSTOP)
        if CONTROL:
            threading.Timer(2, os.kill, (qemu, signal.SIGCONT)).start()
        began = time.monotonic()
        error = guest.error_of("snapshot", "east:f")
        saw = f"the snapshot, after {time.monotonic() - began:.0f} s: {error or 'saved'}"
        if CONTROL or "does not say" not in error or time.monotonic() > began + 60:
            return CONTROL and not error, saw
        if error := guest.error_of("move", "east:f", "west", "--force"):
            return False, f"{saw}; the forced move: {error}"
        lost = guest.lacked_by("west:f", guest.synced())
        return not lost, f"{saw}; the forced move lost {len(lost)} writes"


conclude(check)
