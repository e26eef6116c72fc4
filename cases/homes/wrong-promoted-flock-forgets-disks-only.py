"""A flock that another hypervisor ran is only served when it is promoted and launched, as after a move."""

import os

from sites_by_hand import main
from verdict import need


def trial(s, control):  # In the control each launch repeats the flag.
    s.found_pair()
    for flock in "protected", "copied", "moved":
        s.load("east", flock, {"a": os.urandom(1 << 20)})
    for flock in "protected", "copied":
        s.run("launch", f"east:{flock}", "--disks-only")
    s.run("protect", "east:protected", "west", "--every", "1h")
    need(lambda: s.run("show", "west:protected")["snapshots"], 60, "the first copy")
    s.run("stop", "east:copied")
    s.run("copy", "east:copied@one", "west")
    s.run("job", "wait", s.run("move", "east:moved", "west", "--disks-only")["job"])

    states = {}
    for flock in "west:protected", "west:copied", "east:moved":
        s.run("promote", flock, "--force")
        is_done, said = s.attempt("launch", flock, *["--disks-only"] * control)
        states[flock] = said["vms"][0]["state"] if is_done else said
        s.attempt("stop", flock, "--force")
    return set(states.values()) == {"serving"}, f"the VMs are {states}"


main(trial)
