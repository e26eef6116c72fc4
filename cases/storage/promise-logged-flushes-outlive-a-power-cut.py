"""Flushes that only the nodes' flush logs have synced outlive a power cut, also with two logs damaged.
If the last is damaged in all three, the disk is refused. Needs root. In the control nothing is damaged."""

import os

import nbd
from cluster import uris
from storage_site import main
from verdict import SetUpFailed, enter_namespace, need

STORAGE = ("s1", "s2", "s3")
# More than a lap of the log.
FLUSHES = 5000


def trial(sites, control):
    logs = [sites.home / name / "data/journal.flushes" for name in STORAGE]
    blocks = {}

    def flush_and_cut_power(launched, count):
        """Returns where the last write is in each log."""
        disk = nbd.Disk(*uris(launched).values(), 30)

        def flush(block):
            blocks[block] = os.urandom(4096)
            disk.write(block * 4096, blocks[block])
            disk.flush()

        need(lambda: [flush(0) for _ in range(10)] and all(map(os.path.exists, logs)), 60, "logs")
        for number in range(count, -1, -1):
            flush(number % 256)
        sites.stop("h1")
        sites.cut_power(*STORAGE)
        places = [log.read_bytes().find(blocks[0][:64]) for log in logs]
        if -1 in places:
            raise SetUpFailed("the write is not in three logs")
        return [place - place % 512 for place in places]

    def damage(log, at, length):
        with log.open("r+b") as file:
            os.pwrite(file.fileno(), bytes(0 if control else length), at)

    def come_back():
        for name in (*STORAGE, "h1"):
            sites.start(name)
        need(lambda: all(node["up"] for node in sites.status("east")["nodes"]), 60, "the nodes")
        return sites.attempt("launch", "east:f", "--disks-only", timeout=90)

    def is_whole(launched):
        disk = nbd.Disk(*uris(launched).values(), 30)
        return all(disk.read(block * 4096, 4096) == data for block, data in blocks.items())

    for name in STORAGE:
        sites.mount_disk(name, 768)
    sites.site("east", {"e1": "catalog,link", "h1": "host"} | dict.fromkeys(STORAGE, "storage"))
    sites.load("east", "f", {"v": os.urandom(1 << 20)})
    places = flush_and_cut_power(sites.run("launch", "east:f", "--disks-only"), FLUSHES)
    for sector, (log, place) in enumerate(zip(logs, places, strict=True)):
        damage(log, place + 512 * sector, 512 * (sector > 0))
    done, reply = come_back()
    if not (done and is_whole(reply)):
        return False, f"flushed writes are gone: {reply}"

    need(lambda: sites.status("east")["healthy"], 60, "three copies")
    for log, place, length in zip(
        logs, flush_and_cut_power(reply, 9), (512, 4096, 8192), strict=True
    ):
        damage(log, place, length)
    done, reply = come_back()
    if not done:
        return not control and "damaged" in reply, f"the disk was refused: {reply}"
    return is_whole(reply), "the disk came back"


# Another case that copied these mounts would keep the file systems from being mounted afresh.
enter_namespace(own_network=False)
main(trial)
