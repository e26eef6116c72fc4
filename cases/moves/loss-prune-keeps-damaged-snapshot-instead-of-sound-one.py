"""`prune` lets neither a damaged snapshot nor a round of a move take the place of a sound and lasting one."""

import os

from bad_sectors import places_of
from sites_by_hand import main
from verdict import need


def trial(s, control):  # In the control the newer snapshots are plain ones, and do take its place.
    s.found_pair()
    image = os.urandom(4 << 20)
    for flock in "damaged", "moving":
        s.load("east", flock, {"a": os.urandom(4 << 20)}, "old")
    s.load("east", "damaged", {"a": image}, "new", "--update")
    if control:
        s.run("snapshot", "east:moving@new")
    else:
        for pack, at in places_of(s, ["e1"], image[:64]):
            with open(pack, "r+b") as file:
                file.seek(at)
                file.write(bytes(64))
        s.attempt("verify", "east:damaged@new")
        need(lambda: "@new" in str(s.status("east")["damaged"]), 60, "the damage to be known")
        s.run("job", "limits", "west", "--copies", 0)
        s.run("move", "east:moving", "west", "--when", "complete", "--disks-only", "--detach")
        need(lambda: len(s.run("show", "east:moving")["snapshots"]) == 2, 60, "the first round")
    removed = {
        flock: s.run("prune", f"east:{flock}", "--keep-last", 1)["removed"]
        for flock in ("damaged", "moving")
    }
    return all(it == ["old"] * control for it in removed.values()), f"prune deleted {removed}"


main(trial)
