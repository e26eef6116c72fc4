"""While a site's flocks wait for a partner's word after an outage, `status` there says so.

Both sites lose power. West needs a restore, and its hosts are still off. In the control they are on, and east's flock starts."""

import time

from failed_over import copied, served
from partitioned_sites import ALL, PartitionedSites, jobs_end, main
from verdict import need, until


def trial(s: PartitionedSites, control: bool) -> tuple[bool, str]:
    s.site("east", {"e1": ALL})
    s.site("west", {"w1": "catalog,link,storage", "w2": "host", "w3": "host"})
    s.run("site", "pair", "east", "west")
    copied(s, "shop")
    jobs_end(s, "east")
    s.run("site", "backup", "west", "backup.json")
    s.stop(*s.nodes)
    s.restore("w1", s.home / "backup.json")
    for node in ["w1", *["w2", "w3"] * control]:
        s.start(node)
    need(lambda: s.run("ls", "west"), 60, "west")
    time.sleep(8)  # As long as a failover waits.
    s.start("e1")
    need(lambda: s.run("ls", "east"), 60, "east")

    if until(lambda: served(s, "east:shop"), 30, 1):
        return True, "the flock has started"
    is_ok = until(lambda: s.status("east")["state"] == "ok", 30, 1) and not served(s, "east:shop")
    (vm,) = s.run("show", "east:shop")["vms"]
    problems = s.status("east")["problems"]
    return (
        not is_ok,
        f"status has the problems {problems}, and the VM is {vm['state']}: {vm['error']}",
    )


main(trial)
