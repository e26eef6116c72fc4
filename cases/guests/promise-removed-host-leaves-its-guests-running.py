"""A host that returns after `node remove --force` ends its old guests, which run elsewhere now, before it exits."""

import time
from pathlib import Path

from real_guests import killing_qemus, qemus, vm
from sites_by_hand import main
from verdict import (
    SetUpFailed,
    until,
)

TICK = "while :; do echo TICK; busybox sleep 0.5; done"


def trial(s, control):
    s.site("east", {"e1": "catalog,link,storage", "h1": "host", "h2": "host"})
    (s.home / "shop.toml").write_text('name = "shop"\n' + vm(s.home, "web", script=TICK))
    s.run("import", s.home / "shop.toml", "east")
    s.run("launch", "east:shop")

    def shown():
        return s.run("show", "east:shop")["vms"][0]

    def ticks(view):
        return (
            Path(view["console"]).read_text(errors="replace").count("TICK")
            if Path(view["console"]).exists()
            else 0
        )

    old = shown()
    if not until(
        lambda: "FLOCK-READY" in Path(old["console"]).read_text(errors="replace") and ticks(old), 90
    ):
        raise SetUpFailed("the guest did not boot")
    (first,), host = qemus(s, b"virtio-blk"), old["host"]
    # The agent is away, and the operator takes the machine for lost, as `status` and the alert advise.
    s.stop(host)
    until(lambda: not s.status("east")["healthy"], 20)
    if not control:
        s.run("node", "remove", "east", host, "--force")
    s.run("launch", "east:shop")
    new = shown()
    if new["host"] == host or not until(lambda: ticks(new), 90):
        raise SetUpFailed("the guest did not boot elsewhere")
    s.start(host)
    if until(lambda: first not in qemus(s, b"virtio-blk"), 30):
        return True, f"{host} ended its old guest"
    before = ticks(old), ticks(new)
    time.sleep(4)
    grown = ticks(old) - before[0], ticks(new) - before[1]
    return (
        False,
        f"{host}'s agent ended with status {s.exit_status(host)}; 30 s later the old and the new guest both run (ticks in 4 s: {grown})",
    )


main(killing_qemus(trial))
