"""A live move leaves out a VM that has powered off, also if one link node cannot reach its host."""

from concurrent.futures import ThreadPoolExecutor

from partitioned_sites import ALL, main
from real_guests import kill_qemus, vm
from verdict import need

FLOCKS = [f"east:f{n}" for n in range(5)]


def trial(sites, control):
    sites.site("west", {"w1": ALL})
    sites.site("east", {"e1": "catalog,link,storage", "e2": "link", "h1": "host"})
    sites.run("site", "pair", "east", "west")

    def is_ready(flock):
        return [it["state"] for it in sites.run("show", flock)["vms"]] == ["running", "off"]

    def move(flock):
        return sites.attempt("move", flock, "west", "--live", "--max-pause", "30s", timeout=240)

    file = sites.home / "flock.toml"
    vms = vm(sites.home, "db") + vm(sites.home, "once", script="poweroff -f")
    try:
        for flock in FLOCKS:
            file.write_text(f'name = "{flock.removeprefix("east:")}"\n{vms}')
            sites.run("import", file, "east")
            sites.run("launch", flock)
        need(lambda: all(map(is_ready, FLOCKS)), 180, "the power-offs")
        if not control:
            sites.cut(["e2"], ["h1"])
        with ThreadPoolExecutor(len(FLOCKS)) as pool:
            errors = [said for works, said in pool.map(move, FLOCKS) if not works]
        return not errors, f"{len(errors)} of {len(FLOCKS)} moves failed: {errors}"
    finally:
        kill_qemus(sites)


main(trial)
