"""A failover does not take a flock that runs at a site which east met while the standby was down.

The pairing or the evacuation may be refused instead. Every word of the operator's is true. In the control west stays up."""

from chained_sites import chain
from failed_over import FAILOVER, copied, run_plan, served
from partitioned_sites import ALL, jobs_end
from sites_by_hand import Sites, main
from verdict import need


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def runs(site: str) -> bool:
        return s.attempt("show", f"{site}:shop")[0] and bool(served(s, f"{site}:shop"))

    chain(s, "west", "east")
    s.site("north", {"north1": ALL})
    copied(s, "shop")
    jobs_end(s, "east")
    if not control:
        s.stop("west1")
    if s.attempt("site", "pair", "east", "north")[0]:
        s.attempt("site", "evacuate", "east", "north")
    if control:
        need(lambda: "north" in str(s.records("west", "look.json")["tables"]["flock"]), 60, "news")
    s.stop("east1")
    if not control:
        s.start("west1")
    need(lambda: s.status("west"), 60, "west")
    state = run_plan(s, *FAILOVER)["state"]
    homes = [site for site in ("west", "north") if runs(site)]
    return len(homes) == 1, f"the failover is {state}, and the flock runs at {homes}"


main(trial)
