"""A host that is removed during a start hook ends that hook as it exits.

In the control the flock is stopped by force instead."""

import os
import time

from sites_by_hand import main
from verdict import need, until


def trial(s, control):
    hook, began, hold, booted = (s.home / name for name in ("start", "began", "hold", "booted"))
    wait = f"while [ -e {hold} ]; do sleep 0.2; done"
    hook.write_text(f"#!/bin/sh\ntouch {began}\n{wait}\ntouch {booted}\n")
    hook.chmod(0o755)
    hold.touch()
    s.site("east", {"e": "catalog,link,storage"})
    s.join("east", "h", "host", more=["--start-hook", hook])
    s.settle("east")
    s.load("east", "f", {"a": os.urandom(1 << 16)})
    s.attempt("launch", "east:f", "--disks-only", timeout=2)
    need(began.exists, 20, "the hook")
    if control:
        s.run("stop", "east:f", "--force")
    else:
        s.run("node", "remove", "east", "h", "--force")
        need(lambda: s.exit_status("h") is not None, 40, "the host's exit")
    time.sleep(2)
    hold.unlink()
    went_on = bool(until(booted.exists, 2))
    return not went_on, f"the hook went on to its last step: {went_on}"


main(trial)
