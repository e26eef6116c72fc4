"""Area: guests. docs/hosts.md: "A VM that a hook started goes to a host with a start hook or a QEMU hook. A restart,
or a `launch` without its host, takes no other."

With `--control`, the hooked host stays up."""

from hooked_hosts import ending_guests, found_hooked, guests
from lost_hosts import await_down, await_nodes
from sites_by_hand import Sites, main


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    found_hooked(s, "a")
    s.load("east", "shop", {"db": bytes(1 << 20)})
    s.run("launch", "east:shop", "--disks-only")
    s.join("east", "bare", "host")
    await_nodes(s)
    s.run("stop", "east:shop")
    if not control:
        s.stop("h1")
        await_down(s, "h1")
    works, said = s.attempt("launch", "east:shop", "--disks-only")
    if not works:
        return True, f"`launch` said: {said}"
    return bool(guests(s)), f"it is launched on {said['vms'][0]['host']}, with guests {guests(s)}"


main(ending_guests(trial))
