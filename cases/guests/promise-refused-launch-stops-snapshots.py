"""A `launch --vm` that is refused leaves the flock as it was, so its snapshots and its schedule go on."""

import time

from client_tools import SMALL, attempt
from cluster import cluster
from verdict import (
    CONTROL,
    conclude,
)

ACME = ("--project", "acme")
VM = '[[vm]]\nname = "{}"\nmemory = "64MiB"\ndisks = [{{ name = "root", size = "1MiB" }}]\n'


def check() -> tuple[bool, str]:
    with cluster(*SMALL) as c:

        def newest() -> str:
            return str(c.run("show", "east:shop", *ACME)["snapshots"][-1]["name"])

        file = c.scratch / "shop.toml"
        card = 'nics = [{ mac = "52:54:00:00:00:01", network = "public" }]\n'
        file.write_text('name = "shop"\n' + VM.format("db") + VM.format("web") + card)
        c.run("network", "set", "east", "public", "--bridge", "br-public")
        c.run("network", "grant", "east", "public", "acme")
        c.run("import", file, "east", *ACME)
        c.run("launch", "east:shop", "--vm", "db", *ACME)
        try:
            c.run("protect", "east:shop", "west", "--every", "1s", *ACME)
            c.run("network", "revoke", "east", "public", "acme")
            if not CONTROL:
                # The trigger: web may no longer use its network, so its launch is rightly refused.
                status, reply = attempt(c, "launch", "east:shop", "--vm", "web", *ACME)
                assert status == 1 and "granted" in reply["error"], reply
            time.sleep(2)
            before = newest()
            time.sleep(8)
            is_protected = newest() != before
            status, reply = attempt(c, "snapshot", "east:shop", *ACME)
        finally:
            attempt(c, "stop", "east:shop", "--force", *ACME)
        schedule = "goes on" if is_protected else "made no snapshot in 8 intervals"
        return (
            is_protected and status == 0,
            f"the schedule {schedule}, and `snapshot` says: {reply.get('error', 'saved')}",
        )


conclude(check)
