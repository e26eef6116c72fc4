# Expected to fail: see the known issues in the README.
"""An `rm` that the command line reports as refused does not delete the flock afterwards, or else says that it may."""

import os
import subprocess
import time

from partitioned_sites import main, put
from verdict import (
    SetUpFailed,
    until,
)


def trial(sites, control):
    sites.found("east", "e1", "catalog,link,storage,host")
    sites.join("east", "l1", "link")
    sites.settle("east")

    def api(name):
        return f"https://{sites.ip(name)}:{sites.port + 1}"

    sites.load("east", "shop", {"a": os.urandom(1 << 20)})
    sites.run("launch", "east:shop", "--disks-only")
    put(sites, "east:shop", "precious")
    both = sites.home / "both.toml"
    both.write_text(
        sites.config.read_text().replace(f'"{api("e1")}"', f'"{api("l1")}", "{api("e1")}"')
    )

    # l1 drops off the network as the request reaches it, and gets its own site back before its clients.
    # In the control the request has been answered by then.
    if not control:
        sites.cut(["l1"], ["e1"])
    rm = subprocess.Popen(
        [sites.program, "--config", both, "rm", "east:shop", "--yes"],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    time.sleep(0.5)
    sites.drop([f"ip daddr {sites.ip('l1')} tcp dport {sites.port + 1}"], "clients")
    began = time.time()
    said = rm.communicate(timeout=60)[0].strip()
    print(f"rm -> exit {rm.returncode} after {time.time() - began:.1f} s: {said}")
    if rm.returncode == 0:
        raise SetUpFailed("rm was not refused")
    print("stop ->", sites.run("stop", "east:shop"))
    print("snapshot ->", sites.run("snapshot", "east:shop@keep"))
    if not control:
        sites.heal()
    time.sleep(6)
    sites.heal("clients")
    gone = until(lambda: not sites.attempt("show", "east:shop")[0], 15)
    print("audit:", [(e["path"], e["outcome"]) for e in sites.run("audit", "east")["entries"][-5:]])
    if not gone:
        return True, "the flock is still there"
    return (
        "request-id" in said,
        f"rm was refused, but the flock and its later snapshot were then deleted: {sites.attempt('show', 'east:shop')[1]}",
    )


main(trial)
