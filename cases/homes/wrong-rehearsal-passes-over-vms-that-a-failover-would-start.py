"""Area: homes. A rehearsal tries the VMs that a failover would start.

A flock moves from east to west, where its launch fails once. East's QEMU then fails at every start, so no failover to
east can work. In the control the launch at west succeeds."""

from failed_over import run_plan
from real_guests import killing_qemus
from sites_by_hand import main
from unstarted_flock import launch_at_east, qemu_fails
from verdict import need


@killing_qemus
def trial(sites, control):
    launch_at_east(sites)
    sites.run("protect", "east:f", "west", "--every", "1h")
    with qemu_fails(sites, not control):
        run_plan(sites, "site", "evacuate", "east", "west", "--force")

    def has_heard():
        copy = sites.run("show", "east:f")
        return copy["protection"]["snapshot"] and copy["at_home"]["running"] == control

    need(has_heard, 60, "east to be the standby")
    (sites.home / "broken").touch()
    sites.attempt("site", "rehearse", "west", "east", timeout=300)
    [rehearsed] = sites.run("site", "rehearsal", "east")["flocks"]
    sites.stop("w1")
    [real] = run_plan(sites, "site", "failover", "west", "east", "--force", "--even-if-up")[
        "flocks"
    ]
    return (
        rehearsed["state"] == real["state"],
        f"the rehearsal is {rehearsed['state']} {rehearsed['notes']}, and the failover {real['state']}: {real['error']}",
    )


main(trial)
