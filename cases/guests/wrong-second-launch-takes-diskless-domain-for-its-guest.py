"""Under the packaged start hook, a domain outlives `move --force` with no disks, so the guest does not
start when the flock moves back. A `launch` must not then succeed without booting the guest. With
--control the old domain is destroyed before the launch."""

from cluster import cluster
from hooks import set_hooks
from own_libvirt import at_both_sites
from real_guests import load, shown, vm
from verdict import CONTROL, conclude, need, until


def check() -> tuple[bool, str]:
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB") as c:
        load(c, "east", "f", vm(c.scratch, "a"))
        with at_both_sites(c, "f", ["a"]) as virts:
            for site, virt in virts.items():
                set_hooks(c, c.nodes(site, "host")[0], f"{site}.", **virt.swap_hooks("f/a"))
            need(lambda: c.works("launch", "east:f", "--disks-only"), 60, "the launch")
            need(lambda: "boot 1" in virts["east"].console("a"), 90, "the guest")
            c.run("move", "east:f", "west", "--force")
            need(lambda: "boot 2" in virts["west"].console("a"), 90, "the guest at west")
            c.works("move", "west:f", "east", "--force", timeout=300)
            if CONTROL:
                virts["east"].virsh("destroy", "default:f:a")
            if not c.works("launch", "east:f", "--disks-only", timeout=300):
                return not CONTROL, "the launch failed"
            has_booted = bool(until(lambda: "boot 3" in virts["east"].console("a"), 30))
            it = shown(c, "east:f", "a")
            return has_booted, (
                f"`launch` succeeded; a guest booted: {has_booted}; "
                f"`show` says {it['state']}, with the error {it.get('error')}"
            )


conclude(check)
