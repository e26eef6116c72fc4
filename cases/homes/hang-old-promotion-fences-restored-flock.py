"""A flock that failed over and moved back since the backup runs at the restored site, also if a third site is down.

The third site never had the flock. In the control it is up, so the promotion's job has ended."""

from partitioned_sites import jobs_end
from sites_by_hand import main
from three_sites import copy_and_back_up
from verdict import need, until


def trial(sites, control):
    def state(site):
        return sites.run("show", f"{site}:shop")["state"]

    copy_and_back_up(sites, partner_of_north="west")
    if not control:
        sites.stop("n1")
    sites.run("promote", "west:shop", "--force")
    need(lambda: state("east") == "copy", 40, "east to be told")
    jobs_end(sites, "east")
    sites.run("job", "wait", sites.run("move", "west:shop", "east", "--disks-only")["job"])
    sites.stop("e1", "e2")
    sites.restore("e1", "backup.json")
    sites.start("e1")  # The flock waits for the other node.
    need(lambda: state("east"), 60, "the restored catalog")
    until(lambda: state("east") == "copy", 20)
    sites.start("e2")
    if until(lambda: sites.run("launch", "east:shop", "--disks-only"), 25, 1):
        return True, "east launches it"
    said = {
        site: sites.attempt("launch", f"{site}:shop", "--disks-only")[1]
        for site in ("east", "west")
    }
    return False, f"east has it as {state('east')}, and west as {state('west')}: {said}"


main(trial)
