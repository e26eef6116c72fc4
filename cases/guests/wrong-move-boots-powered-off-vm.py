"""A VM that its customer has powered off stays off through a `move`, as it does through a failed `stop` or a drain."""

from cluster import cluster
from real_guests import console, load, shown, vm
from verdict import CONTROL, conclude, need, until

POWER_OFF_ONCE = 'sleep 3; [ "$(cat /mnt/boots)" = 1 ] && sync && poweroff -f'


def check():
    with cluster("--nodes", 3, "--hosts", 1, "--rtt", "20ms", "--cache", "64MiB") as c:
        load(c, "east", "f", vm(c.scratch, "a"), vm(c.scratch, "b", script=POWER_OFF_ONCE))
        c.run("launch", "east:f")
        need(lambda: shown(c, "east:f", "b")["state"] == "off", 90, "b to power itself off")
        if CONTROL:
            c.run("stop", "east:f", "--vm", "b")
        c.run("move", "east:f", "west")
        need(lambda: "FLOCK-READY boot 2" in console(c, "west:f", "a")(), 90, "a to boot at west")
        b = shown(c, "west:f", "b")
        has_booted = b.get("console") and until(
            lambda: "FLOCK-READY boot 2" in console(c, "west:f", "b")(), 20
        )
        return (
            not has_booted,
            f"b was off at east; at west it is {b['state']} and has {'' if has_booted else 'not '}booted",
        )


conclude(check)
