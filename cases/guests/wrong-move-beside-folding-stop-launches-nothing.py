"""A move launches a stopped flock at its destination, also if it overtakes the folds of that `stop`.

In the control the stop ends first."""

import signal
from concurrent.futures import ThreadPoolExecutor

from cluster import uris
from full_host import await_stall, full
from nbd import Disk
from sites_by_hand import Sites, main
from verdict import need, until

# A stop gives its lock up after folding for 10 s.
LOCK_KEPT_S = 13


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def state(site: str) -> str | None:
        return s.run("show", f"{site}:f")["vms"][0].get("state")

    def is_at(kind: str, step: str) -> bool:
        jobs = s.run("job", "ls", "east")["jobs"]
        return any(it["kind"] == kind and step in it["step"] for it in jobs)

    def signal_storage(how: int) -> None:
        for name in () if control else ("s1", "s2"):
            s.signal(name, how)

    storage = {name: "storage" for name in ("s1", "s2", "s3")}
    s.site("east", {"e": "catalog,link", **storage}, apart=True)
    hook, shut_down = s.home / "stop", s.home / "shut-down"
    hook.write_text(f"#!/bin/sh\nuntil [ -e {shut_down} ]; do sleep 0.1; done\n")
    hook.chmod(0o755)
    s.join("east", "g", "host", more=["--stop-hook", hook])
    s.settle("east")
    s.site("west", {"w": "catalog,link,storage", "h": "host"})
    s.run("site", "pair", "east", "west")
    s.load("east", "f", {"db": b"x" * 4096})
    s.run("copy", "east:f@one", "west")
    disk = Disk(uris(s.run("launch", "east:f", "--disks-only"))["db", "root"])

    with ThreadPoolExecutor() as pool:
        # This keeps the move between its first round and its hand-over.
        with full(s, "h"):
            job = s.run("move", "east:f", "west", "--disks-only", "--detach")["job"]
            await_stall(s, "west")
            stop = pool.submit(s.attempt, "stop", "east:f", timeout=90)
            need(lambda: is_at("stop", "stopping"), 40, "the stop to wait for its guest")
        need(lambda: is_at("move", "waiting for job"), 40, "the move to wait for the stop")
        disk.write(0, b"paid" * 1024)
        disk.flush()
        disk.close()
        signal_storage(signal.SIGSTOP)
        shut_down.touch()
        until(stop.done, LOCK_KEPT_S)
        signal_storage(signal.SIGCONT)
        has_stopped, answer = stop.result()
    s.run("job", "wait", job)
    if not until(lambda: state("west") == "serving", 10):
        return False, f"the move is done, and its VM is {state('west')}; the stop said {answer}"
    is_whole = Disk(uris(s.run("show", "west:f"))["db", "root"]).read(0, 4096) == b"paid" * 1024
    return has_stopped and is_whole, f"the write is there: {is_whole}; the stop said {answer}"


main(trial)
