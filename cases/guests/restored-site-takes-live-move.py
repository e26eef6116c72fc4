"""A site that has been restored takes a new live move, and the guest runs on there.

In the control it is not restored."""

from partitioned_sites import ALL
from real_guests import console, killing_qemus, load, shown, vm
from sites_by_hand import main
from verdict import need


def trial(s, control):
    for site, node in ("east", "e1"), ("west", "w1"):
        s.site(site, {node: ALL})
    s.run("site", "pair", "east", "west")
    if not control:
        s.run("site", "backup", "west", "backup.json")
        s.restart_restored("w1", s.home / "backup.json")
    s.scratch = s.home
    load(s, "east", "shop", vm(s.home, "db"))
    s.run("launch", "east:shop")
    need(lambda: "FLOCK-READY" in console(s, "east:shop", "db")(), 120, "the boot")
    move = s.run("move", "east:shop", "west", "--live", "--max-pause", "30s")
    s.run("job", "wait", move["job"])
    guest = shown(s, "west:shop", "db")
    saw = guest["state"], guest["error"]
    return saw == ("running", None), f"at west its state and error are {saw}"


main(killing_qemus(trial))
