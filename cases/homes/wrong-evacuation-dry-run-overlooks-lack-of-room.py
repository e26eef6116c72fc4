"""An evacuation's dry run is not ready if the destination has room for each flock, but not for all."""

from cluster import cluster, noise
from verdict import conclude

DRY_RUN = ("site", "evacuate", "east", "west", "--dry-run")


def check() -> tuple[bool, str]:
    with cluster("--nodes", 3, "--capacity", "256MiB") as c:
        for site, flock, mib in ("west", "own", 130), *(("east", name, 45) for name in "abc"):
            c.load(site, flock, {"vm": {"d": noise(c.scratch / "d.raw", mib)}}, "first")
        fits_one, fit_all = c.works(*DRY_RUN, "--match", "a"), c.works(*DRY_RUN)
        return fits_one and not fit_all, f"ready for one: {fits_one}; for all: {fit_all}"


conclude(check)
