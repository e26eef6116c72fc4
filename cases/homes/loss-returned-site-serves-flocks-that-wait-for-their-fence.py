"""A site that comes back serves no flock that was taken from it, not even while that waits for its turn to be fenced.

In the control nothing is failed over, and the site must serve them all."""

import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from threading import Event

from cluster import uris
from failed_over import FAILOVER, run_plan
from nbd import Disk, NbdError
from partitioned_sites import jobs_end, put
from sites_by_hand import Sites, main
from verdict import need

# Several times as many as are fenced at once.
FLOCKS = [f"shop{number}" for number in range(80)]


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def prepare(flock: str) -> str:
        s.run("launch", "east:base@one", "--as", flock, "--disks-only")
        s.run("copy", f"east:{flock}", "west")
        put(s, f"east:{flock}", "after the copy")
        (uri,) = uris(s.run("show", f"east:{flock}")).values()
        return uri

    def write_until_over() -> None:
        while not is_over.wait(0.01):
            for uri in set(disks) - confirmed:
                with suppress(NbdError, OSError):
                    disk = Disk(uri, timeout=2)
                    disk.write(0, bytes(4096))
                    disk.flush()
                    confirmed.add(uri)

    def are_fenced() -> bool:
        states = {it["name"]: it["state"] for it in s.run("ls", "east")["flocks"]}
        return all(states[flock] == "copy" for flock in FLOCKS)

    s.found_pair()
    s.load("east", "base", {"vm": os.urandom(1 << 16)})
    is_over, confirmed = Event(), set[str]()
    with ThreadPoolExecutor(4) as pool:
        disks = list(pool.map(prepare, FLOCKS))
        jobs_end(s, "east")
        s.stop("e1")
        if not control:
            need(lambda: run_plan(s, *FAILOVER, "--match", "shop*")["state"] == "done", 0, "west")
        writer = pool.submit(write_until_over)
        try:
            s.start("e1")
            need(lambda: len(confirmed) == len(FLOCKS) if control else are_fenced(), 120, "east")
        finally:
            is_over.set()
        writer.result()
    return control or not confirmed, f"east confirmed writes to {len(confirmed)} flocks"


main(trial)
