"""A site that has been down asks every site on its list, since its partner may have passed a flock on and forgotten it.

West fails east over and moves the flock to north, which east was never paired with. West is then restored to before the
failover, and east returns before west has reached north. In the control west is not restored."""

from chained_sites import chain, pass_on
from failed_over import FAILOVER, confirms, copied, run_plan
from partitioned_sites import PartitionedSites, jobs_end, main
from verdict import need, until


def trial(s: PartitionedSites, control: bool) -> tuple[bool, str]:
    chain(s, "east", "west", "north")
    copied(s, "shop")
    jobs_end(s, "east")
    s.run("site", "backup", "west", "west.json")
    s.stop("east1")
    need(lambda: run_plan(s, *FAILOVER)["state"] == "done", 0, "the failover")
    pass_on(s, "west", "north")
    s.cut(["west1"], ["north1"])
    if not control:
        s.stop("west1")
        s.restore("west1", s.home / "west.json")
        s.start("west1")
        need(lambda: s.run("ls", "west"), 60, "west")
    need(lambda: confirms(s, "north"), 60, "north to serve the flock")

    s.start("east1")
    need(lambda: s.run("ls", "east"), 60, "east")
    if until(lambda: confirms(s, "east"), 15, 0.5):
        return False, f"east confirms writes, and so does north: {confirms(s, 'north')}"
    s.heal()
    is_fenced = until(lambda: s.run("show", "east:shop")["state"] == "copy", 90)
    return bool(is_fenced), f"east waited, and has given way: {bool(is_fenced)}"


main(trial)
