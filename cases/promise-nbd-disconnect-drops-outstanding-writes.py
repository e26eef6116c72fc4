# Expected to fail: see the known issues in the README.
"""Every request that a client sent before NBD_CMD_DISC is carried out, as the NBD specification requires, even if the client does not wait."""

import os
import struct
import time

from cluster import uris
from nbd import Disk
from sites_by_hand import main

WRITES, BLOCK = 400, 4096


def request(kind, cookie, offset=0, data=b""):
    return struct.pack(">IHHQQI", 0x25609513, 0, kind, cookie, offset, len(data)) + data


def trial(sites, control):
    sites.site("east", {"e1": "catalog,link,storage,host", "e2": "storage", "e3": "storage"})
    sites.load("east", "shop", {"vm": os.urandom(4 << 20)})
    uri = uris(sites.run("launch", "east:shop", "--disks-only"))["vm", "root"]
    applied = []
    for _ in range(5):
        blocks = [os.urandom(BLOCK) for _ in range(WRITES)]
        client = Disk(uri)
        client.sock.sendall(
            b"".join(request(1, n, n * BLOCK, data) for n, data in enumerate(blocks))
            + request(2, WRITES)
        )
        if control:  # Waits for the server to hang up.
            while client.sock.recv(65536):
                pass
        client.close()
        time.sleep(2)
        reader = Disk(uri)
        found = reader.read(0, WRITES * BLOCK)
        reader.close()
        applied.append(
            sum(found[n * BLOCK : (n + 1) * BLOCK] == data for n, data in enumerate(blocks))
        )
    return min(
        applied
    ) == WRITES, f"of {WRITES} writes sent before NBD_CMD_DISC, five rounds applied {applied}"


main(trial)
