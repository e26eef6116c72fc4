"""Of the failovers at two sites, one takes a protected flock or fails for it.

`shop` has a copy at west and `protect --off`. While the link to north is cut, it gets a schedule to north, and then
east is lost. In the control north last heard of another schedule, and not of `--off`."""

from chained_sites import mesh
from dry_runs import dry_run
from failed_over import copied, run_plan
from partitioned_sites import main
from verdict import need


def trial(sites, control):
    def note(site: str) -> str:
        return str(dry_run(sites, "site", "failover", "east", site)["flocks"])

    mesh(sites, "east", "west", "north")
    copied(sites, "shop")
    sites.run("protect", "east:shop", *(["west", "--every", "1h"] if control else ["--off"]))
    need(lambda: ("site west" if control else "--off") in note("north"), 60, "north to hear")

    sites.cut(["east1"], ["north1"])
    sites.run("protect", "east:shop", "north", "--every", "1h", "--yes")
    need(lambda: "its standby is site north" in note("west"), 60, "west to hear")
    sites.stop("east1")

    saw, states = [], set()
    for site in "west", "north":
        report = run_plan(sites, "site", "failover", "east", site, "--force", "--even-if-up")
        (row,) = report["flocks"]
        states.add(row["state"])
        why = row.get("note") or row.get("error")
        saw.append(f"at {site} it is {report['state']}, and shop {row['state']}: {why}")
    return states != {"skipped"}, "; ".join(saw)


main(trial)
