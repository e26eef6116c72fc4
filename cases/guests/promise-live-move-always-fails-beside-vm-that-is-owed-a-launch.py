"""A flock of which one VM was launched by hand, after its move had failed to start any, can move live.

In the control the move starts them, and they are stopped by hand."""

from bios_disks import running
from real_guests import killing_qemus
from sites_by_hand import Sites, main
from unstarted_flock import launch_at_east, qemu_fails


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    launch_at_east(sites)
    with qemu_fails(sites, not control):
        sites.attempt("move", "east:f", "west", "--force")
    if control:
        sites.run("stop", "west:f", "--force")
    sites.run("launch", "west:f", "--vm", "a")
    said = []
    for _ in range(3):
        has_moved, reply = sites.attempt("move", "west:f", "east", "--live", "--max-pause", "30s")
        if has_moved:
            vms = running(sites.run("show", "east:f"))
            return "a" in vms, f"it has moved, and these run: {vms}"
        said.append(reply)
    return False, f"three live moves failed: {said}"


main(killing_qemus(trial))
