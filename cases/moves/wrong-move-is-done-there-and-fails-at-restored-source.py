"""A source that is restored into a move which has since been done does not call it failed, and its destination still says done.

In the control the backup is from after the move."""

import os

from sites_by_hand import main
from verdict import need, until


def trial(s, control):
    def view(site):
        return next(it for it in s.run("job", "ls", site)["jobs"] if it["job"] == job)

    s.found_pair()
    s.load("east", "shop", {"a": os.urandom(1 << 20)})
    s.run("job", "limits", "west", "--copies", 0)
    job = s.run("move", "east:shop", "west", "--disks-only", "--when", "complete", "--detach")[
        "job"
    ]
    need(lambda: view("east")["offered"], 60, "the offer")
    s.run("site", "backup", "east", "backup.json")
    s.run("job", "limits", "west", "--copies", 1)
    s.run("job", "wait", job)
    if control:
        s.run("site", "backup", "east", "backup.json")
    s.restart_restored("e1", s.home / "backup.json")
    has_ended = until(lambda: view("east")["ended"] and not view("east")["runner"], 60)
    seen = [view("east")["state"], view("west")["state"]]
    is_right = has_ended and seen == ["done" if control else "unknown", "done"]
    return bool(is_right), f"at east and west it is {seen}"


main(trial)
