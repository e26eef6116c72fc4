"""Sites of three voters, of which two keep only the catalog, and can be lost for good. Needs root."""

from contextlib import suppress

from failed_over import served
from nbd import NbdError
from partitioned_sites import ALL, PartitionedSites, get, put
from verdict import need


def found_with_three_voters(s: PartitionedSites, site: str) -> None:
    """The nodes of east are e1, e2 and e3."""
    first, *rest = (f"{site[0]}{number}" for number in (1, 2, 3))
    s.site(site, {first: ALL} | dict.fromkeys(rest, "catalog"))
    need(lambda: len(s.voters(first)) == 3, 60, "three voters")


def shut_wan_port(s: PartitionedSites, of: str, to: str) -> None:
    """The node `of` can still call the other's site."""
    s.drop([f"meta skgid {s.group(to)} ip daddr {s.ip(of)} th dport {s.port + 2}"])


def overwrite(s: PartitionedSites, site: str) -> str | None:
    """What the flock `shop` read before the site confirmed a write to it, if it did."""
    with suppress(NbdError, OSError, TypeError):
        if served(s, f"{site}:shop"):
            before = get(s, f"{site}:shop")
            put(s, f"{site}:shop", f"written at {site}")
            return before
    return None
