"""`stop` works once a fenced QEMU has been destroyed, also if an agent had earlier restarted under a reader that is long gone."""

import time

from disk_reader import start_reader
from fenced_guest import destroy, fence, launched, restart_agent
from hooked_guest import log
from two_sites import attempt
from verdict import CONTROL, conclude, need


def check():
    with launched() as c:
        reader = start_reader(c)
        if CONTROL:
            reader.kill()
            time.sleep(1)
        restart_agent(c)
        reader.wait()
        before = log(c, "east").count("SYNCED")
        need(lambda: log(c, "east").count("SYNCED") > before + 1, 60, "the guest to dial again")
        fence(c)
        destroy(c)
        _, error = attempt(c, "stop", "east:f", "--timeout", "25s")
        return not error, f"the error of `stop`: {error}"


conclude(check)
