"""A `site unpair` whose link node dies in its last step is finished by running it again. The link never fails.

The node is killed once west has ended the pairing, and is started again. The control kills it after the command."""

import subprocess
from contextlib import suppress

from api_calls import Api
from cluster import cluster
from verdict import CONTROL, conclude, need, until


def check() -> tuple[bool, str]:
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--rtt", "1s") as c:

        def is_paired(site: str, other: str) -> bool:
            return Api(c.home, site).call("POST", f"/v1/pairs/{other}/cap", {})[0] != 404

        need(lambda: is_paired("east", "west") and is_paired("west", "east"), 0, "the pairing")
        need(lambda: c.run("status", "east")["state"] == "ok", 90, "the link")
        (node,), unpair = c.nodes("east", "link"), ["site", "unpair", "east", "west"]
        with subprocess.Popen([c.program, *unpair, "--config", c.home / "config.toml"]) as first:
            try:
                need(lambda: not is_paired("west", "east"), 90, "west to end the pairing", 0.02)
                if CONTROL:
                    first.wait(90)
                c.kill(node)
                c.dev("start", node["name"])
                with suppress(subprocess.TimeoutExpired):
                    first.wait(120)
            finally:
                first.kill()
        need(lambda: c.works("status", "east"), 90, "east")
        has_ended = until(lambda: not is_paired("east", "west") or c.works(*unpair), 45, 3)
        return bool(has_ended), f"east's pairing has ended: {bool(has_ended)}"


conclude(check)
