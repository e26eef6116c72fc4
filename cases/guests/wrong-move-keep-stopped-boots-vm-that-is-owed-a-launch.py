"""`move --keep-stopped` boots no VM that is stopped, also if an earlier move by hand had failed to start it.

In the control that move starts the VMs, and they are stopped by hand."""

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
    before = running(sites.run("show", "west:f"))
    sites.run("move", "west:f", "east", "--keep-stopped", "--force")
    after = running(sites.run("show", "east:f"))
    return after == before, f"{before} ran before the move, and {after} run after it"


main(killing_qemus(trial))
