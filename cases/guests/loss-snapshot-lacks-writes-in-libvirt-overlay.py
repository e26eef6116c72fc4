"""While an overlay lies on a hooked guest's disk, a snapshot, a copy, a forced move and a stop are refused with the disk's
name, and `show` and the schedule say so too. Once it is merged, a snapshot has every write.
In the control there is no overlay."""

import json

from overlaid_guest import writing_guest
from real_guests import shown
from verdict import CONTROL, conclude, until

COMMANDS = "snapshot east:f", "copy east:f west", "move east:f west --force", "stop east:f"


def check() -> tuple[bool, str]:
    with writing_guest() as guest:
        c = guest.c
        if not CONTROL:
            guest.add_overlay()
            for command in COMMANDS:
                if "vdb" not in (error := guest.error_of(*command.split())):
                    return False, f"`{command}` under an overlay: {error or 'it succeeded'}"
            if not until(lambda: "vdb" in (shown(c, "east:f", "a").get("error") or ""), 30):
                return False, "`show` does not name the disk"
            c.run("protect", "east:f", "west", "--every", "5s")
            if not until(lambda: "vdb" in json.dumps(c.run("status", "east")), 90):
                return False, "`status` does not name the disk that fails the schedule"
            c.run("protect", "east:f", "--off")
            guest.await_writes()
            guest.merge_overlay()
        synced = guest.synced()
        name = c.run("snapshot", "east:f")["snapshot"]
        c.run("stop", "east:f", "--force")
        c.run("restore", f"east:f@{name}")
        c.run("launch", "east:f", "--disks-only")
        lost = guest.lacked_by("east:f", synced)
        return not lost, f"the snapshot lacks {len(lost)} of {len(synced)} writes"


conclude(check)
