"""A killed export needs nothing done: once it has been repeated, its folder holds one export and no hidden copy."""

import os
import signal
import subprocess

from partitioned_sites import ALL
from sites_by_hand import main
from verdict import need


def trial(sites, control):  # In the control the export is ended by Ctrl-C.
    def hidden_mib():
        return sum(it.stat().st_blocks for it in out.rglob(".partial-*")) >> 11

    sites.site("east", {"e1": ALL})
    sites.load("east", "shop", {"a": os.urandom(128 << 20)})
    out = sites.home / "out"
    client = subprocess.Popen([sites.program, "export", "east:shop@one", out], env=sites.env)
    try:
        need(lambda: hidden_mib() >= 16, 60, "the first data", 0.001)
        client.send_signal(signal.SIGINT if control else signal.SIGKILL)
        client.wait(60)
    finally:
        client.kill()
    sites.run("export", "east:shop@one", out, "--force")
    files = sorted(str(it.relative_to(out)) for it in out.rglob("*") if it.is_file())
    return not hidden_mib(), f"the folder has {files}, with {hidden_mib()} MiB hidden"


main(trial)
