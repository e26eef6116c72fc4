# Expected to fail: see the README's known issues.
"""What a site wrote after its last copy outlasts `prune`, also if the failover overruled an evacuation's hand-over."""

from failed_over import FAILOVER, run_plan
from held_hand_over import found_source, launch_shop
from partitioned_sites import ALL, jobs_end, main, put, text_of
from verdict import SetUpFailed, need, until

WORK = "flushed after the last copy"


def cut_at_hand_over(sites):
    """East hands over only within a second of west's last answer. If it is slower, it stops its guest anew."""
    asked, off = sites.home / "asked", sites.home / "off"
    for _ in range(3):
        need(asked.exists, 60, "the shutdown")
        sites.cut_link()
        off.touch()
        if until(lambda: sites.run("show", "east:shop")["home"] == "west", 10):
            return
        off.unlink(), asked.unlink()
        sites.heal()
    raise SetUpFailed("gave up waiting for the hand-over")


def trial(sites, control):  # In the control east is lost before any evacuation.
    def holders():
        names = [
            (site, it["name"])
            for site in ("east", "west")
            for it in sites.run("show", f"{site}:shop")["snapshots"]
        ]
        return [
            name
            for site, name in names
            if text_of(sites.export(f"{site}:shop@{name}")["a"]) == WORK
        ]

    found_source(sites)
    sites.site("west", {"w1": ALL})
    sites.run("site", "pair", "east", "west")
    launch_shop(sites)
    sites.run("copy", "east:shop", "west")
    put(sites, "east:shop", WORK)
    if control:
        (sites.home / "off").touch()
        sites.cut_link()
    else:
        sites.run("site", "evacuate", "east", "west", "--detach")
        cut_at_hand_over(sites)
    sites.stop("e1")
    need(lambda: run_plan(sites, *FAILOVER)["plan"]["total"]["done"] == 1, 0, "the failover")
    put(sites, "west:shop", "written at west")

    sites.heal()
    sites.start("e1")
    sites.settle("east")
    jobs_end(sites, "east", 90), jobs_end(sites, "west", 90)
    sites.run("site", "failback", "west", "east")
    before = holders()
    sites.run("snapshot", "east:shop@tonight")
    removed = sites.run("prune", "east:shop", "--keep-last", 2, "--keep-daily", 7)["removed"]
    after = holders()
    return bool(
        after
    ), f"east's last writes were in {before}; prune removed {removed}, and left them in {after}"


main(trial)
