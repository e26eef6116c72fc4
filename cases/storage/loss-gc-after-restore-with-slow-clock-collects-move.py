"""The `gc` after a restore keeps what a flock at the other site has yet to fetch, also if the restoring machine's clock is two minutes slow."""

import subprocess

from partitioned_sites import connect
from sites_by_hand import main
from slow_arrival import move_slowly
from stepped_clock import Clock
from verdict import SetUpFailed, until


def restore(sites, slow_by_s):
    clock = Clock(sites.home)
    clock.set(-slow_by_s)
    (sites.home / "e1/data/catalog/catalog.redb").unlink()
    command = [sites.program, "site", "restore", "backup.json", "--dir", "e1/node"]
    return subprocess.run(command, cwd=sites.home, env={**sites.env, **clock.env}).returncode == 0


def trial(sites, control):
    def has_arrived():
        return not sites.run("show", "west:shop")["depends_on_source"]

    sites.found_pair()
    sites.run("site", "backup", "east", "backup.json")
    image = move_slowly(sites, mib=16)

    # East loses its catalog, but no chunk. Steps 1 to 6 of the manual follow.
    sites.stop("e1")
    if not restore(sites, 0 if control else 120):
        return False, "the restore was refused, though no clock orders restores"
    sites.start("e1")
    sites.settle("east")
    until(lambda: all(job["ended"] for job in sites.run("job", "ls", "east")["jobs"]), 10)
    if has_arrived():
        raise SetUpFailed("the flock had arrived already")
    freed = sites.run("gc", "east")["bytes_freed"]
    sites.run("link", "cap", "east", "west", "off")

    if until(has_arrived, 30):
        return connect(sites, "west:shop").read(0, len(image)) == image, "the flock arrived"
    problems = sites.status("west")["problems"]
    return False, f"gc freed {freed} bytes, and the flock at west cannot be completed: {problems}"


main(trial)
