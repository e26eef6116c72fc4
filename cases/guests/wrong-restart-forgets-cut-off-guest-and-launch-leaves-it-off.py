"""`launch` boots a hooked guest that a fence had cut off and that was then destroyed, also if its agent has restarted meanwhile."""

from fenced_guest import destroy, error, fence, launched, restart_agent, writes
from verdict import CONTROL, conclude


def check():
    with launched() as c:
        fence(c)
        if not CONTROL:
            restart_agent(c)
            if not writes(c, 5) and not error(c):
                return False, "the guest hangs, and `show` gives no error"
        destroy(c)
        c.run("launch", "east:f", "--disks-only")
        is_back = writes(c, 20)
        return is_back, f"`launch` succeeded; the guest writes: {is_back}"


conclude(check)
