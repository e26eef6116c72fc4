"""On a host with no hooks, a plain `stop` is refused while a client behind a relay has yet to dial again,
also if the relay takes its clients' requests from files, and another has come and gone. With --control
there is no other client."""

import subprocess
import sys

from cluster import cluster
from two_sites import attempt, make, uri
from verdict import CONTROL, conclude, need

# Each file in the folder is a request of one of its clients.
RELAY = """import os, struct, sys, time
from nbd import Disk
clients = {}
while not time.sleep(0.1):
    for file in os.listdir():
        name, request = file.split()
        if request == "write":
            clients[name] = Disk(sys.argv[1])
            clients[name].write(0, name.encode())
        else:
            clients[name].sock.sendall(struct.pack(">IHHQQI", 0x25609513, 0, 2, 0, 0, 0))
            clients[name].sock.recv(1)
        os.remove(file)
"""


def check() -> tuple[bool, str]:
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1) as c:
        make(c)
        c.run("launch", "east:shop", "--disks-only")
        spool = c.scratch / "spool"
        spool.mkdir()
        relay = subprocess.Popen([sys.executable, "-c", RELAY, uri(c, "east:shop")], cwd=spool)

        def carry(request: str) -> None:
            (spool / request).touch()
            need(lambda: not (spool / request).exists(), 200, request)

        try:
            carry("guest write")
            (host,) = c.nodes("east", "host")
            c.kill(host)
            c.dev("start", host["name"])
            need(
                lambda: c.run("show", "east:shop")["vms"][0]["state"] == "serving", 200, "the host"
            )
            if not CONTROL:
                carry("tool write")
                carry("tool leave")
            refusal = attempt(c, "stop", "east:shop")[1]
            return bool(refusal), refusal or "a plain stop fenced the guest's disk"
        finally:
            relay.kill()


conclude(check)
