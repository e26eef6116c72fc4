"""Under the packaged start hook too, a snapshot or a move is refused while an overlay lies on a guest's disk. The stop hook
refuses by itself, on a host that has no disks hook. In the control the overlay is merged first."""

from overlaid_guest import DOMAIN, writing_guest
from verdict import CONTROL, conclude


def check() -> tuple[bool, str]:
    with writing_guest("start", "stop", "status", "disks") as guest:
        guest.add_overlay()
        if CONTROL:
            guest.merge_overlay()
            error = guest.error_of("snapshot", "east:f")
            return not error, error or "the snapshot was saved"
        move = "move", "east:f", "west", "--timeout", "30s"
        errors = [guest.error_of("snapshot", "east:f"), guest.error_of(*move)]
        (guest.c.scratch / "disks").write_text("#!/bin/sh\n")
        errors.append(guest.error_of(*move))
        is_on = DOMAIN in guest.host.virsh("list", "--name").stdout
        return is_on and all("vdb" in it for it in errors), f"it is on: {is_on}; {errors}"


conclude(check)
