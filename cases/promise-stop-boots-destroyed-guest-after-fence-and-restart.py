# Expected to fail
"""`stop` works once a fenced QEMU has been destroyed, also if a reader was cut off too and the agent then restarted."""

import subprocess
import sys
import time

from fenced_guest import destroy, fence, launched, restart_agent
from real_guests import qemus
from two_sites import attempt
from verdict import CONTROL, conclude, until

# It ends when the agent hangs up.
READER = (
    "import nbd, sys; d = nbd.Disk(sys.argv[1]); d.read(0, 512); print(flush=True); d.sock.recv(1)"
)


def check():
    with launched() as c:
        command = [sys.executable, "-c", READER, c.disks("east:f")[0]]
        reader = subprocess.Popen(command, stdout=subprocess.PIPE)
        reader.stdout.readline()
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
