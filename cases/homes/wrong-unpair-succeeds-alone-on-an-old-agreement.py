"""A plain `site unpair` that succeeds has ended the pairing at both sites, also long after an earlier one was cut off.

East dies between west's agreement and the last call, while a promotion begins at west. Later west is down, and the operator
unpairs them. The promotion must be refused, since east would never hear of it. In the control there is no first attempt."""

import os
import subprocess

from api_calls import Api
from cluster import cluster
from two_sites import make
from verdict import CONTROL, conclude, need, until


def check() -> tuple[bool, str]:
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--rtt", "1s") as c:

        def records(site: str, table: str) -> list[dict]:
            backup = Api(c.home, site).ok("GET", "/v1/backup?plain=true")
            return list(backup["tables"].get(table, {}).values())

        def has_agreed() -> bool:
            return any(it.get("is_final", True) for it in records("west", "parting"))

        def is_paired(site: str, other: str) -> bool:
            return Api(c.home, site).call("POST", f"/v1/pairs/{other}/cap", {})[0] != 404

        def begin(*words: str) -> subprocess.Popen:
            return subprocess.Popen([c.program, *words, "--config", c.home / "config.toml"])

        make(c, mib=1)
        c.run("copy", "east:shop", "west")
        need(lambda: not any(it["runner"] for it in c.run("job", "ls", "east")["jobs"]), 60, "it")
        (east,), (west,) = c.nodes("east", "link"), c.nodes("west", "link")
        unpair = ["site", "unpair", "east", "west"]
        if not CONTROL:
            with begin(*unpair) as first:
                try:
                    need(has_agreed, 90, "west's agreement", 0.02)
                    with begin("promote", "west:shop", "--force"):
                        need(lambda: records("east", "parting_agreed"), 10, "east's note", 0.02)
                        os.kill(east["pid"], 9)
                finally:
                    first.kill()
            need(lambda: not records("west", "parting"), 60, "west to decide")
            if (state := c.run("show", "west:shop")["state"]) != "copy":
                return False, f"the flock was promoted as the pairing ended, and is {state}"
        c.kill(west)
        if not CONTROL:
            c.dev("start", east["name"])
            need(lambda: c.works("status", "east"), 90, "east")
        is_done = c.works(*unpair)
        c.dev("start", west["name"])
        need(lambda: c.works("status", "west"), 90, "west")
        has_ended = bool(until(lambda: not is_paired("west", "east"), 25 * is_done, 1))
        return has_ended == is_done, f"it succeeded: {is_done}; west has ended it: {has_ended}"


conclude(check)
