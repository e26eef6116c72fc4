"""A move that is cancelled after the stop starts the flock again at its source, also if the only host there is in maintenance."""

import os
import sys

from sites_by_hand import main
from verdict import SetUpFailed, until

ALL = "catalog,link,storage,host"


HOOK = f"""#!{sys.executable}
import os, sys
from nbd import Disk
disk = Disk(sys.argv[3])  # The guest writes 12 MiB as it shuts down.
disk.write(0, os.urandom(12 << 20))
disk.flush()
disk.close()
"""


def trial(sites, control):
    hook = sites.home / "stop-hook"
    hook.write_text(HOOK)
    hook.chmod(0o755)
    sites.found("east", "e1", ALL, more=["--stop-hook", hook])
    sites.site("west", {"w1": ALL})
    sites.run("site", "pair", "east", "west")
    sites.load("east", "shop", {"a": os.urandom(1 << 20) + bytes(15 << 20)})
    sites.run("launch", "east:shop", "--disks-only")
    if not control:
        sites.run("node", "maintenance", "east", "e1", "on")
    sites.run("link", "cap", "east", "west", "8mbit")
    job = sites.run("move", "east:shop", "west", "--when", "complete", "--detach")["job"]

    def source():
        return next(one for one in sites.run("job", "ls", "east")["jobs"] if one["job"] == job)

    if not until(lambda: "last changes" in source()["step"], 30, 0.1):
        raise SetUpFailed(f"the move did not reach its last changes: {source()}")
    print("job cancel:", str(sites.attempt("job", "cancel", job, timeout=30))[:100])
    state = sites.run("show", "east:shop")["vms"][0]["state"]
    return (
        state == "serving",
        f"after the cancel the VM's state is {state}; the job is {source()['state']}, {source()['step']}: {source()['error']}",
    )


main(trial)
