"""An evacuation and a failover bring up every flock though urgent guests boot on and on, and a host and the plan's node are killed."""

import os
import random
import threading
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import Any

from cluster import Cluster, cluster, noise, uris
from failed_over import served
from many_flocks import Flocks, judged, require, states
from nbd import Disk, NbdError
from verdict import conclude, need, until

VMS = 25  # On one core, that many boots let moves go only one at a time.


def restart_on_one_core(c: Cluster, host: dict[str, Any]) -> None:
    cores = os.sched_getaffinity(0)
    c.kill(host)
    os.sched_setaffinity(0, [random.choice(sorted(cores))])
    try:
        c.dev("start", host["name"])
    finally:
        os.sched_setaffinity(0, cores)


@contextmanager
def endless_boots(c: Cluster, target: str) -> Iterator[None]:
    need(lambda: c.works("show", target) and len(served(c, target)) == VMS, 180, target, 0.3)
    disks, is_over = list(uris(c.run("show", target)).values()), threading.Event()

    def read() -> None:
        while not is_over.wait(0.3):
            for uri in disks:
                with suppress(OSError, EOFError, NbdError), closing(Disk(uri)) as disk:
                    disk.read(0, 4096)

    reader = threading.Thread(target=read)
    reader.start()
    try:
        yield
    finally:
        is_over.set()
        reader.join()


def fail_over(flocks: Flocks) -> Any:
    c = flocks.cluster
    host, links = c.nodes("east", "host")[0], {it["name"]: it for it in c.nodes("east", "link")}
    logs = [Path(link["log"]) for link in links.values()]
    flocks.switch_off("west")
    job = c.run("site", "failover", "west", "east", "--force", "--detach")

    def has_head_start() -> bool:
        is_up = states(c.run("job", "show", job["job"]))["urgent"] == "done"
        return is_up and any(b"flocks boot first" in log.read_bytes() for log in logs)

    with endless_boots(c, "east:urgent"):
        require(until(has_head_start, 120, 0.3), "the urgent flock got no head start")
        restart_on_one_core(c, host)
        runner = job["runner"] or min(links)
        c.kill(links[runner])
        c.dev("start", runner)
        c.works("job", "wait", job["job"], "--timeout", "4m", timeout=300)
    return c.run("job", "show", job["job"])


def trial() -> str:
    with cluster("--nodes", 3, "--hosts", 2) as c:
        flocks, image = Flocks(c), noise(c.scratch / "urgent.raw", 1)
        for site in ("east", "west"):
            for host in c.nodes(site, "host"):
                restart_on_one_core(c, host)
            flocks.await_health(site)
        c.load("east", "urgent", {f"vm{n}": {"d": image} for n in range(VMS)}, "first")
        c.run("launch", "east:urgent", "--disks-only")
        c.run("protect", "east:urgent", "west", "--every", "1h", "--priority", "high")
        for index in range(4):
            flocks.add(f"shop{index}")
        c.run("job", "wait", c.run("move", "east:urgent", "west")["job"])

        flocks.write("east")
        with endless_boots(c, "west:urgent"):
            require(c.works("site", "evacuate", "east", "west", timeout=300), "no evacuation")
        flocks.check("west")

        flocks.write("west")
        for name in ("urgent", *flocks.all):
            c.run("copy", f"west:{name}", "east")
        report = fail_over(flocks)
        require(set(states(report).values()) == {"done"}, f"the failover left {report['flocks']}")
        flocks.check("east")
        waits = {row["flock"]: round(row["downtime_s"]) for row in report["flocks"]}
        return f"every flock came up with every byte, in the failover after {waits} s"


conclude(judged(trial))
