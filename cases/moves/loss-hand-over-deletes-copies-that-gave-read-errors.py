"""A snapshot reads back after its storage nodes were drained to new ones while their disks gave read errors for a while, since no disk lost a byte."""

import os
import signal
from pathlib import Path

from read_errors import fail_pack_reads, load_on
from sites_by_hand import main
from verdict import need, until

FAULT_S = 10
# With OLD_NODES=1 there is no drain: a site of one storage node only grows.
OLD = [f"old{n}" for n in range(int(os.environ.get("OLD_NODES", "3")))]
NEW = ["new0", "new1", "new2"]


def fail_reads(sites, name, error):
    pid = sites.nodes[name]["process"].pid
    tracer = fail_pack_reads(sites, name, error)
    need(lambda: "TracerPid:\t0" not in Path(f"/proc/{pid}/status").read_text(), 10, "strace")
    return tracer


def trial(sites, control):  # In the control the reads fail with ETIMEDOUT instead of EIO.
    image = load_on(sites, OLD, mib=16)

    tracers = [fail_reads(sites, name, "ETIMEDOUT" if control else "EIO") for name in OLD]
    try:
        for name in NEW:
            sites.join("east", name, "storage", start=False)
        for name in NEW:
            sites.start(name)
        need(lambda: all(node["up"] for node in sites.status("east")["nodes"]), 30, "new nodes")
        if len(OLD) > 1:
            for name in OLD:
                sites.run("node", "drain", "east", name)
        need(lambda: "INJECTED" in (sites.home / "old0.trace").read_text(), 30, "a failed read")
        until(lambda: not sites.status("east")["rebalancing"], FAULT_S)
    finally:
        for tracer in tracers:
            tracer.send_signal(signal.SIGTERM)
            tracer.wait()

    until(lambda: not sites.status("east")["rebalancing"], 60)
    sites.stop(*OLD)
    for name in OLD:
        sites.start(name)
    need(lambda: all(node["up"] for node in sites.status("east")["nodes"]), 30, "the restart")
    before = sites.status("east")["state"]
    is_whole = until(lambda: sites.attempt("verify", "east:f@one")[0], 20, pause=3)
    if is_whole and sites.export("east:f@one") == {"vm": image}:
        return True, "the snapshot reads back"
    return False, (
        f"with the disks well and the nodes restarted, the site was {before}; "
        f"verify: {sites.attempt('verify', 'east:f@one')[1]}; "
        f"export: {sites.attempt('export', 'east:f@one', sites.home / 'out')[1]}"
    )


main(trial)
