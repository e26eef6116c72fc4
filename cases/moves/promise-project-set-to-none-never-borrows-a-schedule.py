"""Area: tenants. After an evacuation, a project with no choice at the new home protects new flocks by the old home's schedule.

At west the project's schedule was set and taken back with `--protect none`, which leaves no choice. In the control it was never set."""

from failed_over import run_plan
from sites_by_hand import main
from verdict import SetUpFailed, need, until


def trial(sites, control):
    sites.found_pair()
    if not control:
        sites.run("project", "set", "west", "default", "--protect", "east", "--every", "1h")
        sites.run("project", "set", "west", "default", "--protect", "none")
    sites.run("project", "set", "east", "default", "--protect", "west", "--every", "1h")
    sites.load("east", "shop", {"vm": b"x" * 4096})
    if (report := run_plan(sites, "site", "evacuate", "east", "west"))["state"] != "done":
        raise SetUpFailed(f"the evacuation is {report}")
    need(lambda: sites.run("show", "west:shop")["protection"]["snapshot"], 60, "shop's copy")
    sites.load("west", "mail", {"vm": b"y" * 4096})
    protection = until(lambda: sites.run("show", "west:mail").get("protection"), 30)
    return bool(protection), f"the new flock's protection is {protection}"


main(trial)
