"""When UDP stops getting through while TCP works, guests' reads of missing blocks go on over TCP within seconds."""

import os
import random
import time

from cluster import uris
from nbd import Disk
from real_packet_link import firewall, limit_rate, pair_two_sites, wan_port
from sites_by_hand import main
from verdict import (
    SetUpFailed,
    enter_namespace,
    until,
)

BLOCK = 4096


def trial(sites, control):
    def block_udp():
        firewall(
            "cut", "input", *(f"udp {end} {wan_port(sites)} drop" for end in ("sport", "dport"))
        )

    sites.found = blocking_first(sites.found, block_udp) if control else sites.found
    pair_two_sites(sites)
    data = os.urandom(200 << 20)
    sites.load("east", "shop", {"a": data}, "base")
    limit_rate(sites, 20)
    job = sites.run("copy", "east:shop@base", "west", "--detach")["job"]
    if not until(lambda: sites.run("job", "show", job)["offered"], 30):
        raise SetUpFailed("the copy was not offered")
    disk = Disk(
        uris(sites.run("launch", "west:shop@base", "--as", "twin", "--disks-only"))[("a", "root")]
    )

    def read_for(seconds):
        end, times = time.time() + seconds, []
        while time.time() < end:
            offset, began = random.randrange(len(data) // BLOCK) * BLOCK, time.time()
            times.append(
                time.time() - began
                if disk.read(offset, BLOCK) == data[offset : offset + BLOCK]
                else 999
            )
            time.sleep(0.2)
        return sorted(times, reverse=True)

    calm = read_for(6)
    if not control:
        block_udp()
    before = sites.run("job", "show", job)["bytes_remaining"]
    times = read_for(45)
    view = sites.run("job", "show", job)
    return times[0] < 10, (
        f"with no UDP the slowest reads took {', '.join(f'{t:.1f}' for t in times[:3])} s, against {calm[0]:.1f} before; "
        f"the job was `{view['state']}` and brought {(before - view['bytes_remaining']) >> 20} MiB over TCP meanwhile"
    )


def blocking_first(found, block_udp):
    """The control has no UDP from the start."""

    def wrapped(site, *words, **more):
        found(site, *words, **more)
        if site == "east":
            block_udp()

    return wrapped


enter_namespace()
main(trial)
