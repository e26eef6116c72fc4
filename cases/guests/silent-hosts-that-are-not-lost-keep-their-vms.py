# Takes 2 minutes
"""Nothing restarts by default, for a project that has opted out, for a host in maintenance, while an agent restarts,
or because the catalog was away. Bad settings are refused. In the end the same host is lost, which shows that restarts were on."""

import signal
import time

from lost_hosts import AFTER_S, Served, await_down, await_nodes, found, restarts
from sites_by_hand import Sites, main

LONG_S = 25


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    found(s, stores="abc", hosts="ab")
    flock = Served(s, "shop")
    host = flock.host

    def set_site(after: object) -> bool:
        return s.attempt("site", "set", "east", "--restart-after", after)[0]

    def set_project(after: object) -> bool:
        return s.attempt("project", "set", "east", "acme", "--restart-after", after)[0]

    def stays_through_an_absence() -> bool:
        s.stop(host)
        time.sleep(AFTER_S + 5)
        s.start(host)
        await_nodes(s)
        return flock.has_stayed()

    taken = [it for put in (set_site, set_project) for it in (0, "2d", "x") if put(it)]
    saw = {"bad input": not taken}
    saw["default"] = stays_through_an_absence()
    saw["project"] = set_project("off") and set_site(AFTER_S) and stays_through_an_absence()
    s.run("node", "maintenance", "east", host, "on")
    saw["maintenance"] = set_project("site") and stays_through_an_absence()
    s.run("node", "maintenance", "east", host, "off")

    set_project(LONG_S)
    began = time.monotonic()
    s.stop(host)
    await_down(s, host)
    for voter in "s1", "s2":
        s.signal(voter, signal.SIGSTOP)
    was_short = time.monotonic() - began < LONG_S / 2
    time.sleep(LONG_S + 2)
    for voter in "s1", "s2":
        s.signal(voter, signal.SIGCONT)
    began = time.monotonic()
    s.start(host)
    await_nodes(s)
    was_short &= time.monotonic() - began < LONG_S / 2
    if was_short:
        saw["catalog"] = flock.has_stayed() and not restarts(s)
        set_project("site")
        s.stop(host)
        saw["lost"] = flock.await_restart() and not flock.lost_writes()
    return all(saw.values()), f"it did right: {saw}"


main(trial)
