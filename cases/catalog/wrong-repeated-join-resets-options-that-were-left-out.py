"""Repeating `node join` with one option keeps the node's rack, weight, capacity and metrics address.

`--reset` takes one back to its default. The control gives them all again."""

import json
import tomllib

from partitioned_sites import ALL
from sites_by_hand import Sites, main


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def options() -> tuple:
        place = json.loads((s.home / "e2/node/place.json").read_text())
        settings = tomllib.loads((s.home / "e2/node/node.toml").read_text())
        own = (settings.get(key) for key in ("capacity_bytes", "metrics_listen"))
        return *place, *own

    s.site("east", {"e1": ALL})
    metrics = f"{s.net}.2:{s.port + 5}"
    first = ["--rack", "r7", "--capacity", "1GiB", "--metrics-listen", metrics]
    s.join("east", "e2", "storage", more=[*first, "--weight", 3])
    s.nodes["e2"]["more"] = [*first * control, "--weight", 1]
    s.rejoin("e2")
    if options() != ("r7", 1, 1 << 30, metrics) or control:
        return options() == ("r7", 1, 1 << 30, metrics), f"a change of weight left {options()}"
    s.nodes["e2"]["more"] = ["--reset", "capacity"]
    s.rejoin("e2")
    return options() == ("r7", 1, None, metrics), f"--reset capacity left {options()}"


main(trial)
