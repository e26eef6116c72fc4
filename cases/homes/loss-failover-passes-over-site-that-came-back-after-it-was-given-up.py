"""A standby that has given north up asks it again once east has paired with it anew, or with a site rebuilt in its name.

West is down while east is evacuated to north, and east is then lost. In the control north is rebuilt."""

from chained_sites import mesh, rebuild
from failed_over import FAILOVER, copied, run_plan, served
from partitioned_sites import jobs_end
from sites_by_hand import Sites, main
from verdict import need


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    mesh(s, "east", "west", "north")
    copied(s, "shop")
    jobs_end(s, "east")
    s.stop("north1")
    for site in "east", "west":
        s.run("site", "unpair", site, "north", "--force")
    if control:
        rebuild(s, "north")
    else:
        s.start("north1")
        need(lambda: s.status("north"), 60, "north")
    s.run("site", "pair", "east", "north")
    s.stop("west1")
    s.run("site", "evacuate", "east", "north")
    s.stop("east1")
    s.start("west1")
    need(lambda: s.status("west"), 60, "west")
    (row,) = run_plan(s, *FAILOVER)["flocks"]
    homes = [site for site in ("west", "north") if served(s, f"{site}:shop")]
    has_way_out = "site pair west north" in str(row["error"])
    return homes == ["north"] and has_way_out, f"it runs at {homes}, and the failover did: {row}"


main(trial)
