"""A site east whose link node e2 was removed."""

from sites_by_hand import Sites


def judge_running_e2(sites: Sites) -> tuple[bool, str]:
    """It has not exited, so it must at least serve nothing."""
    sites.nodes["e1"]["roles"] = "catalog,storage"  # The client now knows only e2's address.
    sites.list_urls("east")
    served, said = sites.attempt("site", "backup", "east", "through-e2.json")
    return not served, (
        f"the removed e2 runs again, and reads the whole catalog with its authority's key: {served} {said}"
    )
