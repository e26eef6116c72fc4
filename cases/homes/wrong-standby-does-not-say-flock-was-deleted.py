"""`ls`, `show` and `promote` say that a copy's flock was deleted at home, though the link was cut then. Needs root."""

import os

from partitioned_sites import main
from verdict import need, until

DELETED = {"protected", "copied", "forgotten", "unsent"}


def trial(s, control):  # In the control the link stays up.
    s.found_pair()
    for flock in *DELETED, "kept":
        s.load("east", flock, {"a": os.urandom(1 << 20)})
    s.run("protect", "east:protected", "west", "--every", "1h")
    need(lambda: s.run("show", "west:protected")["snapshots"], 60, "the first copy")
    for flock in "copied", "forgotten", "kept":
        s.run("copy", f"east:{flock}@one", "west")
    for flock in "forgotten", "kept":
        s.run("rm", f"east:{flock}@one", "--yes")

    if not control:
        s.cut_link()
    job = s.run("copy", "east:unsent@one", "west", "--detach")["job"]
    for flock in DELETED:
        s.run("rm", f"east:{flock}", "--yes")
    s.stop("e1")
    s.start("e1")
    s.settle("east")
    if not control:
        s.heal()
    s.run("job", "wait", job)

    def listed():
        return {it["name"] for it in s.run("ls", "west")["flocks"] if it.get("deleted_at_home")}

    if not until(lambda: listed() == DELETED, 60):
        return False, f"`ls` calls only {listed()} deleted"
    for flock in *DELETED, "kept":
        words = [("show",), ("promote", "--force"), ("show",)]
        said = [s.run(*command, f"west:{flock}")["deleted_at_home"] for command in words]
        if said != [flock in DELETED, flock in DELETED, False]:
            return False, f"of {flock}, `show`, `promote` and `show` again say {said}"
    return True, "each is called deleted until it is promoted"


main(trial)
