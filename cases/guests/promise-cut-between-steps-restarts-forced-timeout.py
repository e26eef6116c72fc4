"""`stop --force --timeout` keeps its time if its runner is cut from the host between two steps of `after`.

In the control there is no cut."""

import time
from concurrent.futures import ThreadPoolExecutor

from asked_guests import launch
from bios_disks import entry, write_disks
from partitioned_sites import main
from verdict import need

FLOCKS = [f"f{n}" for n in range(12)]
VMS = entry("db", "root") + entry("web", "root", after=["db"])


def trial(sites, control):
    def stop(flock):
        sites.run("stop", f"east:{flock}", "--force", "--timeout", "40s", timeout=150)

    sites.site("east", {"e1": "catalog,link,storage", "e2": "link"})
    launch(sites, [])
    hook = sites.home / "stop"
    hook.write_text(hook.read_text() + "exec sleep 45\n")
    write_disks(sites.home, 1)
    for flock in FLOCKS:
        (sites.home / "f.toml").write_text(f'name = "{flock}"\n{VMS}')
        sites.run("import", "f.toml", "east")
        sites.run("launch", f"east:{flock}", "--disks-only")
    with ThreadPoolExecutor(len(FLOCKS)) as pool:
        began, stops = time.monotonic(), pool.map(stop, FLOCKS)
        need(lambda: len(list(sites.home.glob("*.asked"))) == len(FLOCKS), 18, "the first step")
        if not control:
            sites.cut(["e2"], ["h1"])
        list(stops)
    took = time.monotonic() - began
    return took < 55, f"the last stop with `--timeout 40s` took {took:.0f} s"


main(trial)
