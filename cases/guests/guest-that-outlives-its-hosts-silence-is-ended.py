"""A real guest whose host is cut off boots on another with every synced write, and the arrival hook runs.

Its old QEMU is killed once that host is heard again. A guest that had powered itself off stays off."""

import re
import time
from pathlib import Path

from lost_hosts import AFTER_S, PATIENCE_S, arrivals, found
from partitioned_sites import PartitionedSites, main
from real_guests import killing_qemus, qemus, vm
from verdict import need, until


def trial(s: PartitionedSites, control: bool) -> tuple[bool, str]:
    def shown(name: str) -> dict:
        return next(it for it in s.run("show", "east:shop")["vms"] if it["name"] == name)

    def written(console: str | None) -> list[int]:
        if not console or not Path(console).exists():
            return []
        text = Path(console).read_text(errors="replace")
        return [int(number) for number in re.findall(r"FLOCK-WROTE (\d+)\s", text)]

    found(s, stores="a", hosts="ab")
    file = s.home / "shop.toml"
    guests = vm(s.home, "db", "flock=write"), vm(s.home, "batch", script="poweroff -f")
    file.write_text('name = "shop"\n' + "".join(guests))
    s.run("import", file, "east")
    s.run("node", "maintenance", "east", "h2", "on")
    s.run("launch", "east:shop")
    s.run("node", "maintenance", "east", "h2", "off")
    s.run("site", "set", "east", "--restart-after", AFTER_S)
    old_console = shown("db")["console"]
    need(lambda: len(written(old_console)) > 5, PATIENCE_S, "the guest's writes")
    need(lambda: shown("batch")["state"] == "off", PATIENCE_S, "the power-off")
    need(lambda: "power_off" in str(s.records("east", "backup")), PATIENCE_S, "its record", 1)
    old = set(qemus(s))

    s.cut(["h1"], ["s1", "h2"])
    new = until(lambda: shown("db")["host"] == "h2" and written(shown("db")["console"]), PATIENCE_S)
    if not new or not until(lambda: shown("batch")["state"] == "stopped", PATIENCE_S):
        return False, f"the flock is {s.run('show', 'east:shop')['vms']}"
    need(lambda: old & set(qemus(s)), 0, "the old guest to outlive the silence")
    s.heal()
    began = time.monotonic()
    is_ended = until(lambda: not old & set(qemus(s)), PATIENCE_S)
    took, last = time.monotonic() - began, written(old_console)[-1]
    s.run("snapshot", "east:shop@after")
    is_routed = until(lambda: arrivals(s) == ["h2 default/shop db"], 30)
    saw = f"it had synced {last} lines, and went on with {new[0]}; hooks: {arrivals(s)}"
    saw += f"; the old guest {'ended' if is_ended else 'still ran'} {took:.1f} s after the cut"
    return bool(is_ended and is_routed) and last < new[0] <= last + 3, saw


main(killing_qemus(trial))
