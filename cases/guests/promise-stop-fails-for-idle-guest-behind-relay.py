"""After an agent's restart, `stop` works for a hooked guest behind a relay that obeys at once, and has nothing to write."""

from other_hypervisor import hung_up_on, stop_all
from verdict import CONTROL, conclude

FLOCKS = ["idle-relayed"]


def check():
    with hung_up_on(FLOCKS, restarts=not CONTROL) as c:
        errors = stop_all(c, FLOCKS, "--timeout", "25s")
        return not errors, f"`stop` failed for {errors}"


conclude(check)
