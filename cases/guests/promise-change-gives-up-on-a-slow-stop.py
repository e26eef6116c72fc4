"""A change to one VM waits for a `stop` of another that is under way, however long that stop is allowed to take."""

import time

from client_tools import SMALL, attempt, finish, start
from cluster import cluster
from verdict import (
    CONTROL,
    conclude,
)

VM = '[[vm]]\nname = "{}"\nmemory = "64MiB"\ndisks = [{{ name = "root", size = "1MiB" }}]\n'


def check() -> tuple[bool, str]:
    with cluster(*SMALL) as c:
        file = c.scratch / "shop.toml"
        file.write_text('name = "shop"\n' + VM.format("db") + VM.format("web"))
        c.run("import", file, "east")
        c.run("launch", "east:shop", "--vm", "db")
        # The trigger: the guest takes 70 s to go, well within the default of two minutes.
        stop = start(
            c, "stop", "east:shop", "--vm", "db", "--force", "--timeout", 10 if CONTROL else 70
        )
        try:
            time.sleep(3)
            assert stop.poll() is None, "the stop was too quick"
            began = time.time()
            status, reply = attempt(c, "disk", "resize", "east:shop", "web", "root", "2MiB")
            took = time.time() - began
        finally:
            attempt(c, "stop", "east:shop", "--force")
            finish(stop)
        return (
            status == 0,
            f"disk resize ended with status {status} after {took:.0f} s: {reply.get('error', 'done')[:110]}",
        )


conclude(check)
