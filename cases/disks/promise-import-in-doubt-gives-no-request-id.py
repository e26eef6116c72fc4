"""An import whose commit may have acted ends with an error that gives the request id to repeat it with."""

import re

from client_tools import SMALL, attempt, call
from cluster import cluster, noise
from dying_proxy import front
from verdict import (
    CONTROL,
    conclude,
)


def check() -> tuple[bool, str]:
    with cluster(*SMALL) as c:
        c.load("east", "shop", {"db": {"root": noise(c.scratch / "a.raw", 1)}}, "monday")
        noise(c.scratch / "a.raw", 1)

        def snapshots() -> int:
            return len(call(c, "east", "/v1/flocks/shop")[1]["snapshots"])

        config = (c.home / "config.toml").read_text()
        host, port = re.findall(r"https://([\d.]+):(\d+)", config)[0]
        proxy = front(c, host, int(port), lambda: snapshots() > 1)
        (c.home / "proxy.toml").write_text(
            re.sub(r"urls = .*", f'urls = ["https://{host}:{proxy}"]', config, count=1)
        )
        # The control loses the reply of a `snapshot` in the same way.
        words = (
            ["snapshot", "east:shop"]
            if CONTROL
            else ["import", c.scratch / "east-shop.toml", "east", "--update"]
        )
        status, reply = attempt(c, *words, "--config", c.home / "proxy.toml", timeout=160)
        assert status == 1 and snapshots() == 2, (status, reply)
        given = re.findall(r"--request-id ([\w-]+)", reply["error"])
        c.run(*words, *(["--request-id", given[0]] if given else []))
        seen = f"the {words[0]} was committed, its error gave {'an' if given else 'no'} id, and the repeat left {snapshots()} snapshots where 2 are right"
        return bool(given) and snapshots() == 2, seen


conclude(check)
