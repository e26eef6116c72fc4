"""Of the failovers at two sites, one takes a protected flock or fails for it.

`shop` moves from north to west, and north's copy is deleted. While the link between east and north is cut, it moves on
to east, where it inherits a schedule to north. Then east is lost. In the control it has never been at north."""

from chained_sites import mesh, pass_on
from dry_runs import dry_run
from failed_over import run_plan
from partitioned_sites import main
from verdict import need


def trial(sites, control):
    def trial_at(site: str):
        return dry_run(sites, "site", "failover", "east", site)

    mesh(sites, "east", "west", "north")
    sites.run("project", "set", "east", "default", "--protect", "north", "--every", "1h")
    first = "west" if control else "north"
    sites.load(first, "shop", {"vm": b"x" * (1 << 20)})
    sites.run("launch", f"{first}:shop", "--disks-only")
    if not control:
        pass_on(sites, "north", "west")
        need(lambda: sites.run("rm", "north:shop", "--yes"), 60, "north's copy to go")
    need(lambda: trial_at("north")["ready"], 60, "north to have east's list")

    sites.cut(["east1"], ["north1"])
    sites.run("job", "wait", sites.run("move", "west:shop", "east")["job"])
    need(lambda: "its standby is site north" in str(trial_at("west")), 60, "west to hear")
    sites.stop("east1")

    saw, states = [], set()
    for site in "west", "north":
        report = run_plan(sites, "site", "failover", "east", site, "--force", "--even-if-up")
        rows = [(it["state"], it.get("note") or it.get("error")) for it in report["flocks"]]
        states.update(state for state, _ in rows)
        saw.append(f"at {site} it is {report['state']}, with {rows}")
    return bool(states - {"skipped"}), "; ".join(saw)


main(trial)
