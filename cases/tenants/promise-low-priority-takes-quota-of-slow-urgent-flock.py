"""A plan keeps a scarce quota for an urgent flock, however long that waits for the one that it comes after.

In the control it does not wait."""

from held_hand_over import found_source, launch_shop
from partitioned_sites import ALL
from sites_by_hand import Sites, main
from verdict import need, until

PLAN = """from = "east"
to = "west"
move = [
    { flock = "shop" },
    { flock = "web", priority = "high", after = ["shop"], disks_only = true },
    { flock = "logs", priority = "low", disks_only = true },
]
"""


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    def states() -> dict[str, str]:
        return {it["flock"]: it["state"] for it in sites.run("job", "show", job)["flocks"]}

    found_source(sites)
    sites.site("west", {"w1": ALL})
    sites.run("site", "pair", "east", "west")
    launch_shop(sites)
    for flock in "web", "logs":
        sites.load("east", flock, {"a": b"x" * 4096})
    sites.run("project", "set", "west", "default", "--cpus", 2)
    (sites.home / "night.toml").write_text(PLAN)
    job = sites.run("plan", "run", "night.toml", "--detach")["job"]
    until(lambda: states()["logs"] == "done", 0 if control else 15)
    (sites.home / "off").touch()
    need(lambda: sites.run("job", "show", job)["ended"], 90, "the plan to end")
    return states() == {"shop": "done", "web": "done", "logs": "failed"}, str(states())


main(trial)
