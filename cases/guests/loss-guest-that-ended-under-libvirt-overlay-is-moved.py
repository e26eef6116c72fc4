"""A hooked guest ends while an overlay has its latest writes. No move, snapshot, stop or launch then passes over that,
also under a new agent, until `stop --force`. In the control the overlay was merged before."""

from overlaid_guest import DOMAIN, writing_guest
from real_guests import shown
from verdict import CONTROL, conclude, need

COMMANDS = "move east:f west", "snapshot east:f", "stop east:f", "launch east:f --disks-only"


def check() -> tuple[bool, str]:
    with writing_guest() as guest:
        c = guest.c
        guest.add_overlay()
        if CONTROL:
            guest.merge_overlay()
            guest.await_writes()
        guest.virsh(f"shutdown {DOMAIN}")
        need(lambda: shown(c, "east:f", "a")["state"] == "off", 120, "the guest's end")
        (host,) = c.nodes("east", "host")
        c.kill(host)
        c.dev("start", host["name"])
        need(lambda: shown(c, "east:f", "a")["state"] == "off", 120, "the agent")
        if CONTROL:
            error = guest.error_of("move", "east:f", "west")
            return not error, error or "it moved"
        for command in COMMANDS * 2:
            if "backup.qcow2" not in (error := guest.error_of(*command.split())):
                return False, f"`{command}`: {error or 'it succeeded'}"
        c.run("stop", "east:f", "--force")
        again = guest.error_of("launch", "east:f", "--disks-only")
        return not again, f"{error}; after `stop --force`: {again or 'it boots'}"


conclude(check)
