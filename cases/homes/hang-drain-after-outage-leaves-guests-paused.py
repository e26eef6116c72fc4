"""A guest that has run through its site's outage is drained from its host, while the site with its copy is still down.

In the control the site has no outage."""

import signal
import time

from partitioned_sites import jobs_end
from real_guests import console, killing_qemus, vm
from sites_by_hand import Sites, main
from verdict import need, until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.site("east", {"e1": "catalog,link,storage", "h1": "host"})
    s.site("west", {"w1": "catalog,link,storage"})
    s.run("site", "pair", "east", "west")
    (s.home / "f.toml").write_text('name = "f"\n' + vm(s.home, "a"))
    s.run("import", "f.toml", "east")
    s.run("copy", "east:f", "west")
    for site in "east", "west":
        jobs_end(s, site)
    s.run("launch", "east:f")
    s.join("east", "h2", "host")
    s.settle("east")
    need(lambda: "FLOCK-READY" in console(s, "east:f", "a")(), 180, "the guest")
    s.stop("w1")
    if not control:
        s.signal("e1", signal.SIGSTOP)
        time.sleep(10)
        s.signal("e1", signal.SIGCONT)

    def hosts_are_up() -> bool:
        is_answered, _ = s.attempt("node", "ls", "east")
        return is_answered and all(node["up"] for node in s.run("node", "ls", "east")["nodes"])

    need(hosts_are_up, 60, "east's nodes")
    s.run("node", "drain", "east", "h1")

    def place() -> list[tuple[str, str]]:
        return [(it["host"], it["state"]) for it in s.run("show", "east:f")["vms"]]

    return bool(until(lambda: place() == [("h2", "running")], 120, 1)), f"the guest is {place()}"


main(killing_qemus(trial))
