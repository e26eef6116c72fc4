"""`status` is degraded, stays healthy, and names two nodes whose host names no longer resolve, until they do again. Needs root.

In the control the names stay."""

from named_sites import NamedSites
from sites_by_hand import main
from verdict import enter_namespace, until


def trial(sites, control):
    def names_both():
        status = sites.status("east")
        is_named = any(it.startswith("h1, s1: ") and "DNS" in it for it in status["problems"])
        return is_named and status["state"] == "degraded"

    sites.site("east", {"c1": "catalog,link", "c2": "storage", "s1": "storage", "h1": "host"})
    sites.resolve_only([1, 2, 3, 4] if control else [1, 2])
    if bool(until(names_both, 40, 1)) == control:
        return False, f"the problems are {sites.status('east')['problems']}"
    # Operators take `healthy` as leave to restart a node, which must then find the others again.
    was_healthy = sites.status("east")["healthy"]
    sites.stop("c1")
    sites.start("c1")
    if not (was_healthy and until(lambda: sites.status("east")["healthy"], 40, 1)):
        return False, f"the site is not healthy: {sites.status('east')['problems']}"
    sites.resolve_only([1, 2, 3, 4])
    is_ok = until(lambda: (now := sites.status("east"))["state"] == "ok" and now["healthy"], 40, 1)
    return is_ok, f"with every name back, the problems are {sites.status('east')['problems']}"


enter_namespace()
main(trial, kind=NamedSites)
