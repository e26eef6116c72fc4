"""A flock whose guests have written less than the site has room for can be stopped, also if there are many of them,
whose folds all begin at once. Needs a mount namespace.

In the control one guest writes as much."""

# Takes 2 minutes

import os
import shutil

from cluster import uris
from nbd import Disk, NbdError
from sites_by_hand import Sites, main
from small_disks import own_disk, unmounting
from verdict import enter_namespace, until

MIB, STEP = 1 << 20, 128 << 10
STORES = [f"s{n + 1}" for n in range(int(os.environ.get("STORES", 1)))]
GUESTS, WRITTEN = 40, int(os.environ.get("WRITTEN_MIB", 440)) * MIB


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    data, *_ = [own_disk(s, name, 640) for name in STORES]
    s.site("east", {"c": "catalog,link", "h": "host", **dict.fromkeys(STORES, "storage")})
    size = WRITTEN // (1 if control else GUESTS)
    s.load("east", "f", {f"vm{n}": bytes(size) for n in range(WRITTEN // size)})
    for image in s.home.glob("*.raw"):
        image.unlink()
    room = next(it["free_bytes"] for it in s.status("east")["nodes"] if it["name"] == "s1")
    disks = [Disk(uri, 60) for uri in uris(s.run("launch", "east:f", "--disks-only")).values()]
    refused = 0
    for at in range(0, size, STEP):
        for disk in disks:
            try:
                disk.write(at, os.urandom(STEP))
            except NbdError:
                refused += 1
    for disk in disks:
        disk.close()
    replies: list[tuple[bool, object]] = []

    def stops() -> bool:
        replies.append(s.attempt("stop", "east:f"))
        return replies[-1][0]

    is_stopped = bool(until(stops, 90, 10))
    journals = sum(it.stat().st_blocks * 512 for it in data.glob("journal/*"))
    return is_stopped, (
        f"{WRITTEN // MIB} MiB written with room for {room // MIB}, {refused} writes refused; a node has "
        f"{journals // MIB} MiB of journals and {shutil.disk_usage(data).free // MIB} MiB free; "
        f"stop, at try {len(replies)}: {is_stopped or replies[-1][1]}"
    )


enter_namespace(own_network=False)
main(unmounting(trial))
