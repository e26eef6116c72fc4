"""A guest that obeyed a `stop` which then failed is booted again, also if its site was upgraded meanwhile.

In the control the site is upgraded before the `stop`, and restarted during it."""

from concurrent.futures import ThreadPoolExecutor

from bios_disks import await_nodes, entry, flock_of, write_disks
from cluster import binary
from last_release import last_release
from partitioned_sites import jobs_end
from real_guests import console, killing_qemus, shown, vm
from sites_by_hand import main
from verdict import need, until


def upgrade(s):
    s.program = binary()
    s.stop("e", "h")
    s.start("e"), s.start("h")
    await_nodes(s)


def trial(s, control):
    s.site("east", {"e": "catalog,link,storage", "h": "host"})
    write_disks(s.home, 1)
    (s.home / "f.toml").write_text(flock_of(vm(s.home, "quick"), entry("deaf", "root")))
    s.run("import", "f.toml", "east")
    s.run("launch", "east:f")
    need(lambda: "FLOCK-READY" in console(s, "east:f", "quick")(), 120, "the guest")
    if control:
        upgrade(s)
    with ThreadPoolExecutor() as pool:
        stop = pool.submit(s.attempt, "stop", "east:f", "--timeout", "15s")
        need(lambda: shown(s, "east:f", "quick")["state"] == "off", 14, "the guest to obey")
        upgrade(s)
        is_stopped, said = stop.result()
    need(lambda: not is_stopped, 0, "`stop` to fail")
    # The old command line is refused at once, and its job goes on.
    jobs_end(s, "east")
    need(lambda: shown(s, "east:f", "deaf")["state"] == "running", 0, "the stop's job to fail")
    is_back = until(lambda: shown(s, "east:f", "quick")["state"] == "running", 30)
    return is_back, f"{said}; quick is {shown(s, 'east:f', 'quick')['state']}"


main(killing_qemus(trial), last_release())
