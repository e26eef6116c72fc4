"""`stop` works once a fenced QEMU has been destroyed, also if a reader was cut off too and the agent then restarted."""

import time

from disk_reader import start_reader
from fenced_guest import destroy, fence, launched, restart_agent
from real_guests import qemus
from two_sites import attempt
from verdict import CONTROL, conclude, until


def check():
    with launched() as c:
        reader = start_reader(c)
        fence(c)
        if CONTROL:
            reader.kill()
            time.sleep(1)
        restart_agent(c)
        reader.wait()
        time.sleep(2)  # The new agent has run the start hook.
        destroy(c)
        _, error = attempt(c, "stop", "east:f", "--timeout", "25s")
        is_booted = bool(until(lambda: qemus(c), 3))
        return not error, f"the error of `stop`: {error}; the guest was booted: {is_booted}"


conclude(check)
