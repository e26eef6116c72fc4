"""Whether a failover from east to west takes a flock that has gone to north."""

from failed_over import FAILOVER, run_plan, served
from sites_by_hand import Sites
from verdict import need


def await_trade(sites: Sites, site: str, partner: str, about: str | None = None) -> None:
    """Until `site` has asked `partner` for the pairings that it knows of, and has heard a site's."""

    def has_heard() -> bool:
        traded = sites.records(site, "look.json")["tables"].get("circles_traded", {}).get(partner)
        return bool(traded and traded["asked_in"] and (about or partner) in traded["heard"])

    need(has_heard, 60, f"{site} to hear from {partner}", 0.3)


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
