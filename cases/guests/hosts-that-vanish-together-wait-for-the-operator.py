"""If more hosts vanish than a rack has, nothing restarts: not once most are back, and not after the link node's restart.

`status` says so, and `site relaunch` starts all their VMs, highest priority first. A project's operator can do that for its own."""

import re
import time

from lost_hosts import AFTER_S, PATIENCE_S, Served, found, problems, restarts
from sites_by_hand import Sites, main
from verdict import need, until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    found(s, stores="a", hosts="aabb")
    for spare in "h2", "h3", "h4":
        s.run("node", "maintenance", "east", spare, "on")
    flocks = {it: Served(s, it) for it in ("low", "normal", "high")}
    for priority, flock in flocks.items():
        s.run("protect", flock.name, "--every", "1h", "--priority", priority, *flock.flags)
    other = Served(s, "shop", project="other")
    for spare in "h2", "h3", "h4":
        s.run("node", "maintenance", "east", spare, "off")
    s.run("site", "set", "east", "--restart-after", AFTER_S)

    s.stop("h1", "h2", "h3")
    if not until(lambda: "site relaunch east" in problems(s), PATIENCE_S, 0.5):
        return False, f"status says only: {problems(s)}"
    s.stop("s1")
    for node in "s1", "h2", "h3":
        s.start(node)
    need(lambda: sum(it["up"] for it in s.status("east")["nodes"]) == 4, PATIENCE_S, "the rest")
    time.sleep(2 * AFTER_S)
    if restarts(s) or "h1: vanished" not in problems(s):
        return False, f"with one host left: {restarts(s)}, {problems(s)}"

    config = s.home / "acme.toml"
    words = "credential create east night --role operator --project acme"
    token = s.run(*words.split())["token"]
    config.write_text(re.sub(r"(?m)^token = .*$", f'token = "{token}"', s.config.read_text()))
    own = s.run("site", "relaunch", "east", "--config", config)["flocks"]
    order = [it["path"].split("/")[3] for it in restarts(s)]
    if len(own) != 3 or order != ["high", "normal", "low"] or not other.has_stayed():
        return False, f"a project's relaunch gave {own}, in the order {order}"
    rest = s.run("site", "relaunch", "east")["flocks"]
    everyone = [*flocks.values(), other]
    are_whole = all(it.await_restart() and not it.lost_writes() for it in everyone)
    is_right = are_whole and rest == [{"flock": "other/shop", "vms": ["a"], "error": None}]
    return is_right and "vanished" not in problems(s), f"all are whole: {are_whole}; {rest}"


main(trial)
