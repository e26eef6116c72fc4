"""A standby that was called gone for good, and is not, cannot learn of a site that joined afterwards. Its failover then
makes two writers. Every confirmed write must be kept once the two meet. In the control north writes only before that."""

from chained_sites import chain, pass_on
from failed_over import FAILOVER, copied, kept_when_fenced, run_plan
from partitioned_sites import ALL, get, jobs_end, put
from sites_by_hand import Sites, main
from verdict import need


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    chain(s, "east", "west")
    copied(s, "shop")
    jobs_end(s, "east")
    s.stop("west1")
    s.run("site", "unpair", "east", "west", "--force")
    s.site("north", {"north1": ALL})
    s.run("site", "pair", "east", "north")
    pass_on(s, "east", "north")
    put(s, "north:shop", last := "before the failover")
    s.stop("east1")
    s.start("west1")
    need(lambda: s.run("ls", "west"), 60, "west")
    need(lambda: run_plan(s, *FAILOVER)["state"] == "done", 0, "the failover")
    put(s, "west:shop", "at the standby")
    if not control:
        put(s, "north:shop", last := "beside the standby")

    for site in "west", "north":
        s.run("site", "unpair", site, "east", "--force")
    s.run("site", "pair", "west", "north")
    found = kept_when_fenced(s, "north"), get(s, "west:shop")
    return found == (last, "at the standby"), f"north has kept and west reads {found}"


main(trial)
