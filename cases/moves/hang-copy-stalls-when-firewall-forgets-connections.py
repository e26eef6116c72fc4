"""A copy goes on within seconds when a firewall has forgotten the sites' TCP connections."""

import os
import time

from real_packet_link import firewall, sh, wan_port
from sites_by_hand import main
from verdict import enter_namespace, need


def forget_connections(port):
    """New connections pass, and so does UDP."""
    rows = sh(f"ss -Htn state established dport = :{port}").splitlines()
    ports = ",".join({row.split()[2].rsplit(":", 1)[1] for row in rows})
    rules = [f"tcp {a}port {{ {ports} }} tcp {b}port {port} drop" for a, b in ("sd", "ds")]
    firewall("forgetful", "input", *rules)


def trial(sites, control):
    sites.found_pair()
    images = {"a": os.urandom(24 << 20)}
    sites.load("east", "shop", images)
    sites.run("link", "cap", "east", "west", "20mbit")
    job = sites.run("copy", "east:shop@one", "west", "--detach")["job"]
    need(lambda: sites.run("job", "show", job)["chunks_sent"] > 100, 60, "the copy to be under way")
    if not control:
        forget_connections(wan_port(sites))
    sent, moved_at, stall = 0, time.monotonic(), 0.0
    while stall < 20 and (view := sites.run("job", "show", job))["state"] != "done":
        stall = max(stall, time.monotonic() - moved_at)
        if view["chunks_sent"] > sent:
            sent, moved_at = view["chunks_sent"], time.monotonic()
        time.sleep(0.2)
    is_right = stall < 20 and sites.export("west:shop@one") == images
    return is_right, f"the copy stood still for {stall:.0f} s"


enter_namespace()
main(trial)
