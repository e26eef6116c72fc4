# Expected to fail: see the README's known issues.
"""On a host with no hooks, a plain `stop` is refused while a guest behind a relay has yet to dial again
after an agent's restart, also if another client has come and gone through that relay. With --control
there is no other client."""

import socket
import threading
from contextlib import suppress

from cluster import cluster
from reconnecting_qemu import Hypervisor
from two_sites import attempt, make, uri
from verdict import CONTROL, conclude, need, shell


def carry(source, sink):
    with suppress(OSError):
        while data := source.recv(1 << 16):
            sink.sendall(data)
    for end in source, sink:
        with suppress(OSError):
            end.shutdown(socket.SHUT_RDWR)


def relay(listener, path):
    """One process for all clients, as `ssh -L` is."""
    while True:
        near, far = listener.accept()[0], socket.socket(socket.AF_UNIX)
        if far.connect_ex(path):
            near.close()
            continue
        for ends in (near, far), (far, near):
            threading.Thread(target=carry, args=ends, daemon=True).start()


def check():
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1) as c:
        make(c)
        c.run("launch", "east:shop", "--disks-only")
        start, path = uri(c, "east:shop").split("socket=")
        listener = socket.create_server(str(c.scratch / "relay"), family=socket.AF_UNIX)
        threading.Thread(target=relay, args=(listener, path), daemon=True).start()
        relayed = f"{start}socket={c.scratch}/relay"
        guest = Hypervisor(relayed)
        try:
            need(lambda: guest.write(1), 0, "the guest's first write")
            host = c.nodes("east", "host")[0]
            c.kill(host)
            c.dev("start", host["name"])
            need(lambda: c.run("show", "east:shop")["vms"][0]["state"] == "serving", 30, "the host")
            if not CONTROL:
                shell("qemu-img", "info", relayed)
            if refusal := attempt(c, "stop", "east:shop")[1]:
                return True, refusal
            works = guest.write(2, seconds=3)
            return False, f"a plain stop succeeded; the guest's next write works: {works}"
        finally:
            guest.close()


conclude(check)
