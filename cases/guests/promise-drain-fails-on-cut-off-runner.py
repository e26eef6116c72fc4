"""A drain moves every guest although one of two link nodes cannot reach the other host."""

from pathlib import Path

from partitioned_sites import main
from real_guests import kill_qemus, vm
from verdict import need, until

FLOCKS = [f"f{n}" for n in range(6)]


def trial(sites, control):
    sites.site("east", {"e1": "catalog,link,storage", "e2": "link", "h1": "host", "h2": "host"})

    def guests():
        return [sites.run("show", f"east:{flock}")["vms"][0] for flock in FLOCKS]

    def have_booted():
        return all(b"FLOCK-READY" in Path(guest["console"]).read_bytes() for guest in guests())

    def drains():
        return [job for job in sites.run("job", "ls", "east")["jobs"] if job["kind"] == "drain"]

    try:
        sites.run("node", "drain", "east", "h2")
        for flock in FLOCKS:
            file = sites.home / f"{flock}.toml"
            file.write_text(f'name = "{flock}"\n' + vm(sites.home, "db"))
            sites.run("import", file, "east")
            sites.run("launch", f"east:{flock}")
        sites.run("node", "maintenance", "east", "h2", "off")
        need(have_booted, 180, "the guests")
        if not control:
            sites.cut(["e2"], ["h2"])
        sites.run("node", "drain", "east", "h1")
        until(lambda: all(job["ended"] for job in drains()), 120, 1)
        errors = {job["error"] for job in drains()}
        hosts = [guest["host"] for guest in guests()]
        return set(hosts) == {"h2"}, f"the guests are on {hosts}: {errors}"
    finally:
        kill_qemus(sites)


main(trial)
