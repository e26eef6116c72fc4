"""A flock is given a new standby that its home cannot reach, and the home is then lost. The old standby has the only
copy. The two failovers must not both be done while the flock runs nowhere. North's says how to bring it up.

In the control the link to the new standby works."""

from chained_sites import mesh
from failed_over import run_plan, served
from partitioned_sites import main
from verdict import need


def trial(s, control):
    mesh(s, "east", "west", "north")
    s.load("east", "shop", {"vm": bytes(1 << 20)})
    s.run("launch", "east:shop", "--disks-only")
    s.run("protect", "east:shop", "north", "--every", "2s")
    need(
        lambda: (s.run("show", "north:shop")["protection"] or {}).get("snapshot"),
        60,
        "north's copy",
    )
    need(
        lambda: s.run("site", "failover", "east", "west", "--dry-run")["flocks"], 60, "west's list"
    )
    if not control:
        s.cut(["east1"], ["west1"])
    s.run("protect", "east:shop", "west", "--yes")
    need(
        lambda: (
            "standby is site west"
            in s.execute("site", "failover", "east", "north", "--dry-run").stdout
        ),
        60,
        "north to hear",
    )
    if control:
        need(
            lambda: (s.run("show", "west:shop")["protection"] or {}).get("snapshot"),
            60,
            "west's copy",
        )
    s.stop("east1")

    saw, are_done = [], True
    for site in "north", "west":
        is_ready = s.attempt("site", "failover", "east", site, "--dry-run")[0]
        report = run_plan(s, "site", "failover", "east", site, "--force")
        rows = [(it["state"], it.get("note") or it["error"]) for it in report["flocks"]]
        saw.append(f"{site}: ready {is_ready}, {report['state']}, {rows}")
        are_done &= report["state"] == "done"
    if "`promote north:shop --force" in saw[0]:
        s.run("promote", "north:shop", "--force")
        s.run("launch", "north:shop", "--disks-only")
    runs = [
        it
        for it in ("north", "west")
        if s.attempt("show", f"{it}:shop")[0] and served(s, f"{it}:shop")
    ]
    return len(runs) == 1 and are_done == control, f"{saw}; it runs at {runs}"


main(trial)
