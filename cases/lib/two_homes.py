"""Whether a failover from east to west takes a flock that has gone to north."""

from failed_over import FAILOVER, run_plan, served
from sites_by_hand import Sites
from verdict import need


def listed(sites: Sites, site: str) -> set[str]:
    """The names in the site's list of sites."""
    stored = sites.records(site, "look.json")["tables"].get("site_list", {}).get("site", {})
    return {it.split("/")[0] for it in stored.get("sites", {})}


def await_trade(sites: Sites, site: str, partner: str, about: str | None = None) -> None:
    """Until `site` lists `partner`, or the site that this one should tell it `about`."""
    need(
        lambda: (about or partner) in listed(sites, site), 60, f"{site} to hear from {partner}", 0.3
    )


def try_move(sites: Sites, flock: str, to: str) -> None:
    """Returns once the move has ended or was refused."""
    is_begun, begun = sites.attempt("move", flock, to, "--detach")
    if is_begun and isinstance(begun, dict):
        need(lambda: sites.run("job", "show", begun["job"])["ended"], 120, "the move to end", 0.3)


def fails_over_safely(sites: Sites, *flocks: str) -> tuple[bool, str]:
    def runs(flock: str) -> bool:
        return sites.attempt("show", flock)[0] and bool(served(sites, flock))

    sites.stop("east1")
    state = run_plan(sites, *FAILOVER)["state"]
    twice = [it for it in flocks if runs(f"west:{it}") and runs(f"north:{it}")]
    return not twice, f"the failover is {state}, and these run at both west and north: {twice}"
