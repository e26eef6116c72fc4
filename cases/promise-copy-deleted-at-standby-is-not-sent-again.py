# Expected to fail: see the README's known issues.
"""A home sends its copy again once the standby no longer has it, without waiting for the next interval."""

from sites_by_hand import main
from verdict import need, until


def trial(sites, control):  # The control deletes nothing.
    def has_copy():
        return sites.run("show", "west:shop")["snapshots"]

    sites.found_pair()
    sites.load("east", "shop", {"vm": b"x" * (1 << 20)})
    sites.run("launch", "east:shop", "--disks-only")
    sites.run("protect", "east:shop", "west", "--every", "24h")
    need(lambda: sites.run("show", "east:shop")["protection"]["snapshot"], 60, "the first copy")
    if not control:
        sites.run("rm", "west:shop", "--yes")
    if until(has_copy, 35, 1):
        return True, "west has a copy"
    states = {site: sites.status(site)["state"] for site in ("east", "west")}
    is_ready, _ = sites.attempt("site", "failover", "east", "west", "--dry-run")
    sites.run("protect", "east:shop", "west", "--every", "24h")
    helps = bool(until(has_copy, 5, 1))
    return (
        False,
        f"west has no copy after 35 s; status is {states}; a failover's dry run passes: {is_ready}; repeating `protect` helps: {helps}",
    )


main(trial)
