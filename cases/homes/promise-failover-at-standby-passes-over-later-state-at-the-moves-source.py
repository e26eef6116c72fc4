"""No failover is done with an older copy while an answering site has the state in which the flock left it.

`shop` is copied to north once a day. It is written, and moved from east to west, which is lost before it has made a copy.
West is failed over to east, and then to north. In the control the standby is west, and so east after the move."""

import os

from chained_sites import mesh
from failed_over import run_plan
from partitioned_sites import get, main, put
from verdict import need


def trial(sites, control):
    mesh(sites, "east", "west", "north")
    sites.load("east", "shop", {"vm": b"imported".ljust(4096, b".") + os.urandom(1 << 20)})
    sites.run("launch", "east:shop", "--disks-only")
    sites.run("protect", "east:shop", "west" if control else "north", "--every", "1d")
    need(lambda: sites.run("show", "east:shop")["protection"]["snapshot"], 60, "the first copy")
    put(sites, "east:shop", "a day's work")
    # This stands for the time that the flock takes to arrive, and its first copy to cross.
    sites.cut(["west1"], ["north1"])
    sites.run("job", "wait", sites.run("move", "east:shop", "west")["job"])
    if not control:
        need(lambda: sites.run("show", "north:shop")["home"] == "west", 60, "north to hear")
    sites.stop("west1")

    saw = []
    for site in "east", "north":
        report = run_plan(sites, "site", "failover", "west", site, "--force", "--even-if-up")
        rows = [(it["state"], it.get("note") or it.get("error")) for it in report["flocks"]]
        saw.append(f"at {site} it is {report['state']}, with {rows}")
        if any(state == "done" for state, _ in rows):
            text = get(sites, f"{site}:shop")
            return text == "a day's work", f"{'; '.join(saw)}; the disk has {text!r}"
    return "failed" in str(saw), "; ".join(saw)


main(trial)
