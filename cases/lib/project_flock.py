"""A flock east:shop, which an operator of the project acme has imported."""

from api_calls import as_project, must
from cluster import Cluster, noise


def import_as_acme(c: Cluster, *flags: str):
    """Returns that operator's command line."""
    acme = as_project(c, "acme")
    file = c.flock_file("east", "shop", {"db": {"d": noise(c.scratch / "d.raw", 4)}})
    must(acme("import", file, "east", *flags))
    return acme
