# Takes 3 minutes
"""Flocks keep every byte and run as they did through an evacuation, a failover and the failback of each, though each plan's node is killed."""

from cluster import cluster
from many_flocks import Flocks, judged, require, states
from verdict import conclude, need


def check_dry_run(flocks: Flocks, *command: str) -> None:
    """West's quota has room for any one flock, and not for all."""
    c = flocks.cluster
    used = c.run("project", "ls", "west")["projects"][0]["usage"]["cpus"]
    c.run("project", "set", "west", "default", "--cpus", 3 * used)
    require(c.works(*command, "--dry-run", "--match", "half"), f"{command} has room for no flock")
    require(not c.works(*command, "--dry-run"), f"{command} is ready beyond the quota")
    c.run("project", "set", "west", "default", "--cpus", "none")
    require(c.works(*command, "--dry-run"), f"{command} is not ready")


def planned(flocks: Flocks) -> None:
    check_dry_run(flocks, "site", "evacuate", "east", "west")
    flocks.write("east")
    flocks.run_through_a_death("east", "site", "evacuate", "east", "west")
    flocks.switch_off("east")
    flocks.check("west")
    flocks.write("west")
    flocks.switch_on("east")
    flocks.run_through_a_death("west", "site", "failback", "west", "east")
    flocks.check("east")


def disaster(flocks: Flocks) -> None:
    c = flocks.cluster
    flocks.write("east")
    flocks.each(lambda flock: c.run("copy", f"east:{flock.name}", "west"))
    # Both changes come after the last copy.
    c.run("stop", "east:shop0")
    flocks.all["shop0"].running = ()
    c.run("stop", "east:shop1")
    c.run("rm", "east:shop1", "--yes")
    del flocks.all["shop1"]
    failover = ("site", "failover", "east", "west")

    def has_heard() -> bool:
        stopped, deleted = c.run("show", "west:shop0"), c.run("show", "west:shop1")
        return deleted.get("deleted_at_home") and not stopped["at_home"]["running"]

    need(has_heard, 30, "west to hear of the stop and the deletion")
    check_dry_run(flocks, *failover)
    require(not c.works(*failover, "--force"), "a site that could evacuate was failed over")

    flocks.switch_off("east")
    report = flocks.run_through_a_death("west", *failover, "--force")
    require(states(report) == {**dict.fromkeys(flocks.all, "done"), "shop1": "skipped"}, report)
    require(c.run("show", "west:shop1")["state"] == "copy", "a deleted flock has come back")
    flocks.check("west")
    flocks.write("west")
    flocks.switch_on("east")
    flocks.run_through_a_death("west", "site", "failback", "west", "east")
    flocks.switch_off("west")
    flocks.check("east")


def trial() -> str:
    with cluster("--nodes", 3) as c:
        flocks = Flocks(c)
        for index in range(6):
            flocks.add(f"shop{index}")
        flocks.add("half", running=("db",))
        flocks.add("idle", running=())
        # It has moved for good, so no failback may take it.
        flocks.add("settled")
        c.run("job", "wait", c.run("move", "east:settled", "west")["job"])
        del flocks.all["settled"]
        planned(flocks)
        disaster(flocks)
        require(c.run("show", "east:settled")["home"] == "west", "a failback took too much")
        return "every flock came home as it was"


conclude(judged(trial))
