# Expected to fail: On a machine so overloaded that its nodes stall for 0.3 s, guests' reads make some chunks cross twice.
"""With no fault, guests that read an arriving disk faster than the link carries it make no chunk cross twice."""

import time
from concurrent.futures import ThreadPoolExecutor

from cluster import cluster, uris
from nbd import Disk
from two_sites import clone_while_copying, make
from verdict import CONTROL, conclude

MIB = 1 << 20
CLONES = 4
# Reads that each clone has outstanding, as `nbdcopy` or a guest's backup has. One at a time builds no queue.
DEPTH = 1 if CONTROL else 16


def scenario():
    with cluster("--nodes", 3, "--hosts", 2, "--link", "20mbit") as c:
        data = make(c, mib=48)["a"]["d"].read_bytes()
        before, began = c.link_bytes(), time.time()
        job, clones = clone_while_copying(c, CLONES)

        def read(uri, first):
            disk = Disk(uri, 170)
            return all(
                disk.read(at, MIB) == data[at : at + MIB]
                for at in range(first * MIB, len(data), DEPTH * MIB)
            )

        with ThreadPoolExecutor(CLONES * DEPTH) as pool:
            reads = [
                pool.submit(read, uris(clone)[("a", "d")], n)
                for clone in clones
                for n in range(DEPTH)
            ]
            is_exact = all(done.result() for done in reads)
        view = c.run("job", "wait", job)
        ratio = (c.link_bytes() - before) / len(data)
        return is_exact and ratio < 1.2 and not view["chunks_sent_again"], (
            f"{ratio:.2f} times the disk crossed the link in {time.time() - began:.0f} s; {view['chunks_sent_again']} of "
            f"{view['chunks_sent']} chunks were sent again; the bytes were {'right' if is_exact else 'WRONG'}"
        )


conclude(scenario)
