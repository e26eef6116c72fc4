"""After a failover the project's flocks are protected the other way, also those that are made since.

That ends with the failback. An unpairing ends the project's schedule, and its flocks are named. In the control
the site is evacuated."""

from cluster import cluster
from two_sites import make
from verdict import CONTROL, conclude, need


def check():
    with cluster("--nodes", 1, "--hosts", 1, "--link-nodes", 1, "--rtt", "10ms") as c:

        def standby(flock: str) -> str | None:
            return (c.run("show", flock)["protection"] or {}).get("site")

        def unprotected(site: str) -> list[str]:
            return [it["name"] for it in c.run("ls", site, "--unprotected")["flocks"]]

        def chosen(site: str) -> dict | None:
            return c.run("project", "ls", site)["projects"][0]["settings"].get("protection")

        c.run("project", "set", "east", "default", "--protect", "west", "--every", "1h")
        make(c, "shop", 1)
        need(lambda: not unprotected("east"), 60, "the first copy")
        if CONTROL:
            c.run("site", "evacuate", "east", "west")
        else:
            c.dev("link", "cut")
            c.run("site", "failover", "east", "west", "--force")
        images = make(c, "new", 1, site="west")
        need(lambda: standby("west:new") == "east", 60, "the new flock's schedule")
        if not CONTROL and unprotected("west") != ["new", "shop"]:
            return False, f"with east lost, west names {unprotected('west')}"
        c.dev("link", "heal")
        need(lambda: not unprotected("west"), 120, "the copies back")
        c.check("east:new", images)

        need(lambda: c.works("site", "failback", "west", "east"), 60, "the failback")
        need(lambda: chosen("west") is None, 60, "west to give the schedule back")
        make(c, "local", 1, site="west")
        found = [standby(it) for it in ("east:shop", "west:new", "west:local")]
        if found != ["west", "east", None]:
            return False, f"after the failback the standbys are {found}"

        need(lambda: c.works("site", "unpair", "east", "west"), 60, "the unpairing")
        make(c, "last", 1)
        found = [chosen("east"), unprotected("east")]
        return found == [None, ["last", "shop"]], f"after the unpairing: {found}"


conclude(check)
