"""Times the restart of a rack's VMs. Run it as a case: cases/run.py BINARY journal/restarts/rack.py"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime

from cluster import uris
from lost_hosts import await_nodes, found, restarts
from nbd import Disk
from sites_by_hand import Sites, main
from verdict import need

FLOCKS, VMS, AFTER_S = 100, "abcd", 30


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    found(s, stores="abc", hosts="aabbcc")
    s.run("site", "set", "east", "--restart-after", AFTER_S)
    written = {}

    def launch(number: int) -> None:
        flock, priority = f"f{number}", "normal" if number % 10 else "high"
        s.load("east", flock, {vm: os.urandom(1 << 18) for vm in VMS})
        s.run("protect", f"east:{flock}", "--every", "30s", "--priority", priority)
        for (vm, _), uri in uris(s.run("launch", f"east:{flock}", "--disks-only")).items():
            written[flock, vm] = os.urandom(4096)
            Disk(uri).write(0, written[flock, vm])

    def is_right(number: int) -> bool:
        served = uris(s.run("show", f"east:f{number}")).items()
        return all(Disk(uri).read(0, 4096) == written[f"f{number}", vm] for (vm, _), uri in served)

    def ended() -> dict[str, float]:
        ids = [it["details"].split("job=")[1] for it in restarts(s, "--limit", "1000")]
        jobs = [s.run("job", "show", it) for it in ids]
        if s.status("east")["hostless_flocks"] or any(it["state"] != "done" for it in jobs):
            return {}
        return {it["flock"]: datetime.fromisoformat(it["ended"]).timestamp() - began for it in jobs}

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(launch, range(FLOCKS)))
    await_nodes(s)
    began = time.time()
    for node in "s1", "h1", "h2":
        s.signal(node, signal.SIGKILL if control else signal.SIGSTOP)
    time.sleep(AFTER_S + 20)
    ends = need(ended, 30, "the restarts", 1)
    high = [at for flock, at in ends.items() if flock.endswith("0")]
    vms = sum(it["details"].count("vm=") for it in restarts(s, "--limit", "1000"))
    saw = f"{vms} VMs of {len(ends)} flocks: first {min(ends.values()):.1f} s,"
    saw += f" last of high priority {max(high):.1f} s, last {max(ends.values()):.1f} s"
    return all(map(is_right, range(FLOCKS))), saw


main(trial)
