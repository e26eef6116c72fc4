"""`stop` works once a fenced QEMU has been destroyed, also if that QEMU was launched after an agent's restart which ended a reader.

In the control there was no reader."""

from disk_reader import start_reader
from fenced_guest import destroy, fence, launched, restart_agent, writes
from real_guests import qemus
from two_sites import attempt
from verdict import CONTROL, conclude, need, until


def check():
    with launched() as c:
        reader = None if CONTROL else start_reader(c)
        destroy(c)
        restart_agent(c)
        if reader:
            reader.kill(), reader.wait()
        c.run("launch", "east:f", "--disks-only")
        need(lambda: writes(c, 90), 0, "the new guest")
        fence(c)
        destroy(c)
        _, error = attempt(c, "stop", "east:f", "--timeout", "45s")
        is_booted = bool(until(lambda: qemus(c), 3))
        return not error, f"the error of `stop`: {error}; the guest was booted: {is_booted}"


conclude(check)
