"""A failover of east leaves alone a flock that had left east long before, with every link up.

East is paired with west and north, which are not paired with each other. The flock has a copy at west, and moves to north.
In the control west and north are paired too."""

from chained_sites import chain, mesh, pass_on, spread
from failed_over import FAILOVER, run_plan
from partitioned_sites import get, put
from sites_by_hand import Sites, main
from verdict import Refused, until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def state(site: str) -> str:
        return str(s.run("show", f"{site}:shop")["state"])

    (mesh if control else chain)(s, "west", "east", "north")
    spread(s, "east", "west")
    pass_on(s, "east", "north")
    put(s, "north:shop", "real work")
    until(lambda: s.run("show", "west:shop")["home"] == "north", 20, 1)
    s.stop("east1")
    try:
        rows = run_plan(s, *FAILOVER)["flocks"]
    except Refused as refusal:
        return True, f"the failover was refused: {refusal}"
    if state("west") == "copy":
        return True, f"west keeps a copy: {rows}"
    both = {site: get(s, f"{site}:shop") for site in ("west", "north") if state(site) == "running"}
    s.start("east1")
    until(lambda: state("north") == "copy", 30, 1)
    return False, f"it ran as {both}; once east is back, north's is a {state('north')}: {rows}"


main(trial)
