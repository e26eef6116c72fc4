"""A hooked guest that obeyed a `stop` is booted again if that `stop` failed because a reader has its disk open.

In the control the reader leaves just after the `stop`."""

from nbd import Disk
from other_hypervisor import boots, hung_up_on
from two_sites import attempt, uri
from verdict import CONTROL, conclude, need, until


def check():
    with hung_up_on(["f"], restarts=False) as c:
        reader = Disk(uri(c, "east:f"))
        reader.read(0, 4096)
        _, said = attempt(c, "stop", "east:f", "--timeout", "5s")
        need(lambda: said and (c.scratch / "f.saved").exists(), 0, "the guest to obey in vain")
        if CONTROL:
            reader.close()
        is_back = bool(until(lambda: boots(c, "f") > 1, 25))
        [view] = c.run("launch", "east:f", "--disks-only")["vms"]
        return is_back, (
            f"{said}; booted again: {is_back}; `launch` then gave {view['state']} "
            f"({view.get('error')}), and the guest has booted {boots(c, 'f')} times"
        )


conclude(check)
