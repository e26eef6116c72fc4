"""A drain moves a flock's running guests although one link node cannot reach the drained host, also if another VM of the flock is off.

In the control nothing is cut. With --all-on no guest powers off."""

import sys
from pathlib import Path

from partitioned_sites import main
from real_guests import kill_qemus, vm
from verdict import need, until

FLOCKS = [f"f{n}" for n in range(5)]
ALL_ON = "--all-on" in sys.argv


def trial(sites, control):
    sites.site("east", {"e1": "catalog,link,storage", "e2": "link", "h1": "host", "h2": "host"})

    def guests(name):
        shown = (sites.run("show", f"east:{flock}")["vms"] for flock in FLOCKS)
        return [it for vms in shown for it in vms if it["name"] == name]

    def have_booted():
        return all(b"FLOCK-READY" in Path(it["console"]).read_bytes() for it in guests("db"))

    def drains():
        return [job for job in sites.run("job", "ls", "east")["jobs"] if job["kind"] == "drain"]

    try:
        sites.run("node", "drain", "east", "h2")
        vms = vm(sites.home, "db") + vm(sites.home, "batch", script="" if ALL_ON else "poweroff -f")
        for flock in FLOCKS:
            file = sites.home / f"{flock}.toml"
            file.write_text(f'name = "{flock}"\n' + vms)
            sites.run("import", file, "east")
            sites.run("launch", f"east:{flock}")
        sites.run("node", "maintenance", "east", "h2", "off")
        need(have_booted, 180, "the guests")
        need(lambda: ALL_ON or all(it["state"] == "off" for it in guests("batch")), 60, "power-off")
        if not control:
            sites.cut(["e2"], ["h1"])
        sites.run("node", "drain", "east", "h1")
        until(lambda: all(job["ended"] for job in drains()), 120, 1)
        errors = [(job["state"], job["error"]) for job in drains()]
        if not control:
            sites.heal()
        print("jobs given away:", sites.log("e2").count("giving a job"))
        print([(it["host"], it["state"]) for it in guests("batch")])
        hosts = [(it["host"], it["state"]) for it in guests("db")]
        return {it[0] for it in hosts} == {"h2"}, f"the guests are on {hosts}: {errors}"
    finally:
        kill_qemus(sites)


main(trial)
