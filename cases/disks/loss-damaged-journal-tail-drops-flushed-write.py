"""If every copy of a flushed journal entry is damaged after a power cut, the disk is refused, and does not come back older with no error."""

import os

import nbd
from cluster import uris
from storage_site import main
from verdict import SetUpFailed, enter_namespace, need

STORAGE = ("s1", "s2", "s3")


def trial(sites, control):
    for name in STORAGE:
        sites.mount_disk(name, 512)
    sites.site("east", {"e1": "catalog,link", "h1": "host"} | dict.fromkeys(STORAGE, "storage"))
    sites.load("east", "f", {"v": os.urandom(1 << 20)})
    disk = nbd.Disk(*uris(sites.run("launch", "east:f", "--disks-only")).values())
    first, last = os.urandom(4096), os.urandom(4096)
    for data in (first, last):
        disk.write(0, data)
        disk.flush()
    sites.stop("h1")
    sites.cut_power(*STORAGE)
    paths = [path for name in STORAGE for path in sites.data(name).glob("journal/*.segment")]
    if sum(last in path.read_bytes() for path in paths) < 3:
        raise SetUpFailed("the write is not in three journal files")
    for path in [] if control else paths:
        path.write_bytes(path.read_bytes().replace(last[100:164], bytes(64)))
    for name in (*STORAGE, "h1"):
        sites.start(name)
    need(lambda: all(node["up"] for node in sites.status("east")["nodes"]), 60, "the nodes")
    done, reply = sites.attempt("launch", "east:f", "--disks-only", timeout=90)
    if not done:
        return not control and "damaged" in reply, f"the disk was refused: {reply}"
    if nbd.Disk(*uris(reply).values(), 30).read(0, 4096) == last:
        return True, "the flushed write is there"
    state = sites.status("east")["state"]
    return False, f"the flushed write is gone with no error, and status says {state}"


# Another case that copied these mounts would keep the file systems from being mounted afresh.
enter_namespace(own_network=False)
main(trial)
