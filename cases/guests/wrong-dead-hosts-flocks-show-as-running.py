"""`status` names the flocks of a host that is dead or removed, and nothing calls them running until they are launched again."""

import os

from site_reports import becomes_ok, comes_to_name, seen
from sites_by_hand import main


def trial(s, control):  # In the control the host lives.
    def states():
        listed = {it["name"]: it["state"] for it in s.run("ls", "east")["flocks"]}
        shown = {flock: s.run("show", f"east:{flock}")["state"] for flock in hosts}
        running = {it["name"] for it in s.run("ls", "east", "--state", "running")["flocks"]}
        return listed, shown, running

    def expected(lost):
        each = {flock: "unknown" if flock in lost else "running" for flock in hosts}
        return each, each, set(hosts) - set(lost)

    s.site("east", {"e1": "catalog,link,storage", "h1": "host", "h2": "host"})
    hosts = {}
    for flock, vms in ("one", "a"), ("other", "a"), ("wide", "abcd"):
        s.load("east", flock, {vm: os.urandom(1 << 16) for vm in vms})
        hosts[flock] = {
            vm["host"] for vm in s.run("launch", f"east:{flock}", "--disks-only")["vms"]
        }
    dead = min(hosts["wide"])
    lost = [flock for flock in hosts if dead in hosts[flock]]
    names = ", ".join(f"default/{flock}" for flock in lost)
    series = [f'flock_hostless{{project="default",flock="{flock}"}}' for flock in lost]
    for fate in () if control else ("down", "removed"):
        s.stop(dead)
        if fate == "removed":
            s.run("node", "remove", "east", dead, "--force")
        if not comes_to_name(s, "east", f"^{dead}: {fate}, with VMs of {names};", *series):
            return False, seen(s, "east")
        if states() != expected(lost):
            return False, f"{dead} had {lost} and is {fate}; the states are {states()}"
    for flock in lost:
        s.run("launch", f"east:{flock}", "--disks-only")
    is_right = becomes_ok(s, "east") and states() == expected([])
    return is_right, f"{dead} had {lost}; now {seen(s, 'east')}"


main(trial)
