"""Hosts whose heartbeats get out while nothing gets in count as down, also if their neighbours share the fault. Needs root."""

from partitioned_sites import main
from site_reports import becomes_ok, comes_to_name, seen
from verdict import until

HOSTS = [f"h{n}" for n in range(1, 8)]


def trial(s, control):  # In the control no port is shut.
    s.site("east", {"e1": "catalog,link,storage", **dict.fromkeys(HOSTS, "host")})
    if not control:
        s.drop([f"ip daddr {s.ip(host)} tcp dport {s.port}" for host in HOSTS])
        if not until(
            lambda: [it["name"] for it in s.status("east")["nodes"] if not it["up"]] == HOSTS, 60, 1
        ):
            return False, seen(s, "east")
        s.heal()
        if not becomes_ok(s, "east"):
            return False, seen(s, "east")

        # With every port shut, the site goes on over its open connections, and says so.
        s.drop([f"tcp dport {s.port} tcp flags syn / syn,ack"])
        if not (
            comes_to_name(s, "east", "takes no new connections") and s.status("east")["healthy"]
        ):
            return False, seen(s, "east")
        s.heal()
    return becomes_ok(s, "east"), seen(s, "east")


main(trial)
