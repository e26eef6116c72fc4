"""An agent that restarts leaves the guests of another node with the same run folder running, also if the
folder has been emptied. With --control it has not."""

import shutil

from one_host import import_flock, set_host, states, vms, writes_on
from real_guests import killing_qemus, qemus, vm
from sites_by_hand import Sites, main
from verdict import need, until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.site("east", {"c": "catalog,link,storage", "other": "host"})
    s.join("east", "h", "host", start=False)
    set_host(s, run_dir=s.home / "other/r")
    s.start("h")
    s.settle("east")
    import_flock(s, *(vm(s.home, name, "flock=write") for name in "ab"))
    s.run("launch", "east:f")
    consoles = {it["host"]: it["console"] for it in vms(s)}
    need(lambda: len(consoles) == 2, 0, "a guest on each host")
    need(lambda: all(writes_on(it, 120) for it in consoles.values()), 0, "the guests' writes")
    first = qemus(s)
    s.stop("h")
    if not control:
        shutil.rmtree(s.home / "other/r")
    s.start("h")
    need(lambda: writes_on(consoles["h"], 120), 0, "its own guest to go on")
    has_changed = until(lambda: qemus(s) != first, 10)
    return not has_changed, f"QEMUs {first}, then {qemus(s)}; the VMs are {states(s)}"


main(killing_qemus(trial))
