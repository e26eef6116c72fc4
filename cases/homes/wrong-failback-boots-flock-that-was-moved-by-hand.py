"""A failback leaves alone a flock that was moved by hand, also if that move did not start it.

In the control that move starts the flock, and it is stopped by hand."""

from bios_disks import running
from failed_over import run_plan
from real_guests import killing_qemus
from sites_by_hand import Sites, main
from unstarted_flock import launch_at_east, qemu_fails


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    launch_at_east(sites)
    with qemu_fails(sites, not control):
        sites.attempt("move", "east:f", "west", "--force")
    if control:
        sites.run("stop", "west:f", "--force")
    before = running(sites.run("show", "west:f"))
    taken = run_plan(sites, "site", "failback", "east", "west")["flocks"]
    after = running(sites.run("show", "west:f"))
    return (
        after == before,
        f"{before} ran before, and {after} after a failback of {len(taken)} flocks",
    )


main(killing_qemus(trial))
