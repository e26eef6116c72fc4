# Expected to fail: see the README's known issues.
"""A failover that has waited for a host does not go on to take flocks from an old site that is meanwhile healthy again."""

from failed_over import FAILOVER, copied
from partitioned_sites import ALL, get, put
from sites_by_hand import main
from verdict import need, until

WORK = "written after east's return"


def trial(sites, control):  # In the control the operator cancels the job.
    sites.site("east", {"e1": ALL})
    sites.site("west", {"w1": "catalog,link,storage", "h1": "host"})
    sites.run("site", "pair", "east", "west")
    copied(sites, "shop")
    sites.stop("h1", "e1")
    is_begun, reply = sites.attempt(*FAILOVER, "--detach")
    if not is_begun:
        return True, f"the failover was refused: {reply}"
    job = reply["job"]
    need(lambda: sites.run("job", "show", job)["state"] != "running", 30, "the job to stall or end")
    sites.start("e1")
    sites.settle("east")
    if sites.run("show", "west:shop")["state"] != "copy":
        return True, "the flock was promoted while east was lost"
    need(lambda: sites.run("launch", "east:shop", "--disks-only"), 30, "east's disks")
    need(
        lambda: "evacuate" in str(sites.attempt(*FAILOVER, "--detach")[1]),
        0,
        "west to see that east is up",
    )
    put(sites, "east:shop", WORK)
    if control:
        sites.run("job", "cancel", job)
    sites.start("h1")
    until(lambda: sites.run("job", "show", job)["ended"], 30)
    if sites.run("show", "west:shop")["state"] == "copy":
        return True, "east has kept the flock"
    return (
        False,
        f"west took the flock from a healthy east, and has its last write: {get(sites, 'west:shop') == WORK}",
    )


main(trial)
