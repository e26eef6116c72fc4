"""A guest goes on when its agent is back, also if the node now runs under another group, as after
`Group=libvirt-qemu` in its service. With --control the group stays."""

from one_host import import_flock, states, writes_on
from real_guests import killing_qemus, qemus, vm
from sites_by_hand import Sites, main
from verdict import need, require_root


class Regrouped(Sites):
    hosts_group: int | None = None

    def group(self, name: str) -> int | None:
        return self.hosts_group if name == "h" else None


def trial(s: Regrouped, control: bool) -> tuple[bool, str]:
    s.site("east", {"c": "catalog,link,storage", "h": "host"})
    import_flock(s, vm(s.home, "a", "flock=write"))
    console = s.run("launch", "east:f")["vms"][0]["console"]
    need(lambda: writes_on(console, 120), 0, "the guest's writes")
    first = qemus(s)
    s.stop("h")
    s.hosts_group = None if control else 41998
    s.start("h")
    goes_on = writes_on(console, 90)
    return goes_on and qemus(s) == first, f"it writes on: {goes_on}; it is {states(s)}"


require_root()
main(killing_qemus(trial), kind=Regrouped)
