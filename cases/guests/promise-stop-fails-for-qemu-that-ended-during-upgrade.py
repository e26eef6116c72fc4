"""`stop` works for a hooked guest whose QEMU ended between the last agent of the last release and the first of this release.

In the control it ends after the upgrade, without having dialled again."""

import os

from cluster import binary
from hooked_guest import hooked_guest
from last_release import last_release
from real_guests import kill_qemus, qemus, shown
from two_sites import attempt
from verdict import CONTROL, conclude, need


def check():
    present, os.environ["FLOCKSHIFT_BIN"] = binary(), str(last_release())
    with hooked_guest("sync; sleep 8; echo WRITTEN > /dev/console") as c:

        def end_qemu():
            kill_qemus(c)
            need(lambda: not qemus(c), 30, "QEMU's end")

        c.program = present
        east = [node for node in c.dev("status")["nodes"] if node["site"] == "east"]
        for node in east:
            c.kill(node)
        if not CONTROL:
            end_qemu()
        for node in east:
            c.dev("start", node["name"])
        need(lambda: shown(c, "east:f", "a")["state"] == "serving", 60, "the agent")
        end_qemu()
        (c.scratch / "east.pid").unlink()
        _, error = attempt(c, "stop", "east:f", "--timeout", "25s")
        return not error, f"the error of `stop`: {error}"


conclude(check)
