"""When the standby's quota fits one flock, a failover gives it to the most urgent, as its readiness foretells."""

from failed_over import FAILOVER, copied, run_plan
from sites_by_hand import Sites, main
from verdict import need


def trial(sites: Sites, control: bool) -> tuple[bool, str]:  # The control has no other flocks.
    def protect(flock: str, priority: str) -> None:
        copied(sites, flock)
        sites.run("protect", f"east:{flock}", "west", "--every", "1h", "--priority", priority)
        need(lambda: sites.run("show", f"west:{flock}")["priority"] == priority, 60, "west to hear")

    sites.found_pair()
    for number in range(0 if control else 12):
        protect(f"logs{number}", "low")
    protect("shop", "high")
    sites.run("project", "set", "west", "default", "--cpus", 1)
    sites.stop("e1")
    rows = run_plan(sites, *FAILOVER)["flocks"]
    done = [row["flock"] for row in rows if row["state"] == "done"]
    return done == ["shop"], f"the failover brought up {done}"


main(trial)
