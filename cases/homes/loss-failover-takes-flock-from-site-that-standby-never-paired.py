"""A failover does not take a flock that runs at north, though only the lost east was paired with north.

West is down while east is evacuated. East is then truly lost, so every word of the operator's is true. West had heard
that east is paired with north. In the control west is paired with north too."""

from chained_sites import chain
from failed_over import FAILOVER, copied, run_plan, served
from partitioned_sites import get, jobs_end, put
from sites_by_hand import Sites, main
from two_homes import await_trade
from verdict import need


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    chain(s, "west", "east", "north")
    if control:
        s.run("site", "pair", "west", "north")
    copied(s, "shop")
    jobs_end(s, "east")
    await_trade(s, "west", "east", about="north")
    s.stop("west1")
    s.run("site", "evacuate", "east", "north")
    s.stop("east1")
    s.start("west1")
    need(lambda: s.status("west"), 60, "west")
    report = run_plan(s, *FAILOVER)
    homes = [site for site in ("west", "north") if served(s, f"{site}:shop")]
    for site in homes:
        put(s, f"{site}:shop", f"written at {site}")
    return homes == ["north"], (
        f"the failover is {report['state']}, with the rows {report['flocks']}; "
        f"flushed writes: {[get(s, f'{site}:shop') for site in homes]}"
    )


main(trial)
