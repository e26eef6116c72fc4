"""`ok-to-stop` refuses the only link node that the other site can dial, or the reads of a flock that is arriving there go on without it.

Needs root."""

import os

from partitioned_sites import ALL, connect, main
from verdict import need


def trial(sites, control):
    def reads(mib):
        try:
            return disk.read(mib << 20, 4096) == image[mib << 20 :][:4096]
        except OSError:
            return False

    sites.site("east", {"e1": ALL})
    sites.site("west", {"w1": "catalog,link", "w2": "catalog,link", "w3": "catalog,storage,host"})
    if not control:
        # As a firewall does that lets w2 out, but was never opened for it.
        syn = "tcp flags & (syn | ack) == syn"
        sites.drop([f"meta skgid {sites.group('e1')} ip daddr {sites.ip('w2')} {syn}"])
    sites.run("site", "pair", "east", "west")
    image = os.urandom(64 << 20)
    sites.load("west", "shop", {"a": image})
    sites.run("link", "cap", "west", "east", "1mbit")
    sites.run("move", "west:shop", "east", "--disks-only")
    disk = connect(sites, "east:shop", 60)
    need(lambda: all(map(reads, range(48, 64))), 60, "reads through w1")

    may_stop, said = sites.attempt("node", "ok-to-stop", "west", "w1")
    if not may_stop:
        return not control, f"ok-to-stop refused: {said}"
    sites.stop("w1")
    disk.sock.settimeout(30)
    has_read = reads(40)
    return has_read, (
        f"w1 was safe to stop; the next read {'worked' if has_read else 'had no answer in 30 s'}"
    )


main(trial)
