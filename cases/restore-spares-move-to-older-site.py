"""After a backup of 0.6.0 is restored, `gc` keeps what a flock has yet to fetch at a site that still runs 0.6.0."""

from cluster import old_release
from partitioned_sites import connect
from sites_by_hand import main
from slow_arrival import move_slowly
from verdict import SetUpFailed, need, until

OLD = old_release("06ac382")


def trial(sites, control):  # The control runs no `gc`.
    new, sites.program = sites.program, OLD
    sites.found_pair()
    sites.run("site", "backup", "east", "backup.json")
    image = move_slowly(sites, mib=32)
    sites.stop("e1")
    sites.program = new
    sites.restore("e1", "backup.json")
    sites.start("e1")

    def has_asked():
        jobs = sites.run("job", "ls", "east")["jobs"]
        return all(job["ended"] or "earlier release" in (job["error"] or "") for job in jobs)

    need(has_asked, 60, "west's answer")
    for _ in range(0 if control else 3):
        sites.run("gc", "east")
    sites.program = OLD
    if not sites.run("show", "west:shop")["depends_on_source"]:
        raise SetUpFailed("the flock had arrived already")
    sites.run("link", "cap", "east", "west", "off")
    if not until(lambda: not sites.run("show", "west:shop")["depends_on_source"], 90):
        return False, f"the flock can never be completed: {sites.status('west')['problems']}"
    return connect(sites, "west:shop").read(0, len(image)) == image, "the flock arrived"


main(trial)
