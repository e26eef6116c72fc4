"""A failover skips a flock for another standby only if that site says that it would take it.

The flock's standby is north, which is lost together with its home. In the control north is well."""

from chained_sites import mesh
from failed_over import FAILOVER, run_plan
from sites_by_hand import Sites, main
from verdict import need


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    mesh(s, "east", "west", "north")
    s.load("east", "shop", {"vm": bytes(1 << 20)})
    s.run("launch", "east:shop", "--disks-only")
    s.run("protect", "east:shop", "north", "--every", "1h")
    need(lambda: s.run("show", "east:shop")["protection"]["snapshot"], 60, "north's copy")
    dry_run = *FAILOVER[:-1], "--dry-run"
    need(lambda: "standby is site north" in s.execute(*dry_run).stdout, 60, "west's list")
    s.stop("east1", *["north1"] * (not control))
    report = run_plan(s, *FAILOVER)
    (row,) = report["flocks"]
    expected = ("done", "skipped") if control else ("failed", "failed")
    return (report["state"], row["state"]) == expected, f"the failover is {report['state']}: {row}"


main(trial)
