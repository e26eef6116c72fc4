"""Area: guests. A rehearsal gives way to a drain, which then succeeds.

The standby's host keeps a clone while it is drained, five times over. In the control the rehearsal has ended."""

from failed_over import copied
from partitioned_sites import ALL, jobs_end
from sites_by_hand import main
from verdict import need


def trial(sites, control):
    sites.site("east", {"e1": ALL})
    sites.site("west", {"w1": "catalog,link,storage", "h1": "host", "h2": "host"})
    sites.run("site", "pair", "east", "west")
    copied(sites, "shop")
    errors = []
    for _ in range(5):
        report = sites.run("site", "rehearse", "east", "west", "--keep", "1h")
        host = report["flocks"][0]["clone"]["vms"][0]["host"]

        def count(host=host) -> int:
            return next(it["vms"] for it in sites.status("west")["nodes"] if it["name"] == host)

        if control:
            sites.run("job", "cancel", report["job"])
            jobs_end(sites, "west")
            need(lambda count=count: count() == 0, 60, "the clone to go")
        is_drained, said = sites.attempt("node", "drain", "west", host, "--wait")
        errors += [] if is_drained else [said]
        jobs_end(sites, "west")
        sites.run("node", "maintenance", "west", host, "off")
    return not errors, f"{len(errors)} of 5 drains failed: {errors[:1]}"


main(trial)
