"""A standby names the flocks that its quotas, networks and hosts could not take all together."""

import os

from site_reports import becomes_ok, comes_to_name, seen
from sites_by_hand import Sites, main
from verdict import need, until

MEMORY_MIB = (os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")) >> 20


def protect(s: Sites, flock: str, priority: str, mib: int = 64) -> None:
    (s.home / "disk.raw").write_bytes(os.urandom(1 << 16))
    file = s.home / "flock.toml"
    file.write_text(
        f'name = "{flock}"\n[[vm]]\nname = "a"\ncpus = 1\nmemory = "{mib}MiB"\n'
        'disks = [{ name = "root", image = "disk.raw" }]\n'
    )
    s.run("import", file, "east")
    s.run("protect", f"east:{flock}", "west", "--every", "300d", "--priority", priority)
    need(lambda: s.run("show", f"east:{flock}")["protection"]["snapshot"], 60, "a copy")


def finds(s: Sites, **kinds: str) -> bool:
    def found() -> list[tuple[str, str]]:
        return [(it["flock"], it["kind"]) for it in s.status("west").get("unready", [])]

    wanted = sorted((f"default/{flock}", kind) for flock, kind in kinds.items())
    return bool(until(lambda: found() == wanted, 60, 0.5))


def trial(s: Sites, control: bool) -> tuple[bool, str]:  # In the control everything fits.
    s.site("east", {"e1": "catalog,link,storage,host"})
    s.site("west", {"w1": "catalog,link,storage", "w2": "host"})
    s.run("site", "pair", "east", "west")
    for flock, priority in ("archive", "low"), ("shop", "high"):
        protect(s, flock, priority, MEMORY_MIB * 6 // 10)
    if control:
        return becomes_ok(s, "west"), seen(s, "west")

    # Either flock would fit alone.
    s.run("project", "set", "west", "default", "--cpus", "1")
    problem = "^default/archive: not ready .* CPUs"
    if not (finds(s, archive="quota") and comes_to_name(s, "west", problem, "unready_flocks")):
        return False, seen(s, "west")
    s.run("project", "set", "west", "default", "--cpus", "2")
    if not becomes_ok(s, "west"):
        return False, f"stopped flocks need no memory, but {seen(s, 'west')}"

    s.run("launch", "east:shop", "--disks-only")
    s.stop("w2")
    if not finds(s, shop="host"):
        return False, f"with no host, {seen(s, 'west')}"
    s.start("w2")
    if not (finds(s) and becomes_ok(s, "west")):
        return False, seen(s, "west")

    s.run("project", "set", "west", "default", "--cpus", "1")
    s.stop("e1")
    if not finds(s, archive="quota"):
        return False, f"with its home lost, {seen(s, 'west')}"
    promoted = [s.attempt("promote", f"west:{it}", "--force")[0] for it in ("shop", "archive")]
    return promoted == [True, False], f"shop and archive were promoted: {promoted}"


main(trial)
