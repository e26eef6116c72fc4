"""Area: guests. docs/restarts.md: a VM "that did not start beside others that did" is owed its start, and "a move or
a failover of its flock starts it at the other site".

With `--control`, the VM's start does not fail."""

from real_guests import killing_qemus, shown
from sites_by_hand import Sites, main
from unstarted_flock import launch_at_east, qemu_fails
from verdict import need


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def is_named(site: str) -> bool:
        return any("VM b should run" in it for it in s.status(site)["problems"])

    launch_at_east(s)
    s.run("stop", "east:f", "--vm", "b", "--force")
    with qemu_fails(s, not control):
        works, _ = s.attempt("launch", "east:f", "--vm", "b")
    need(lambda: works == control, 0, "the launch to go as planned")
    print("east names b as owed:", is_named("east"))
    s.run("move", "east:f", "west", "--force")
    state = shown(s, "west:f", "b")["state"]
    return state == "running", f"after the move b is {state}; west names it: {is_named('west')}"


main(killing_qemus(trial))
