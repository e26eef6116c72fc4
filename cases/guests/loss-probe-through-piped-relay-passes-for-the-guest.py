"""On a host with no hooks, a plain `stop` is refused while a client behind a relay has yet to dial again,
also if the relay takes all its clients over one pipe, and another has come and gone. With --control
there is no other client."""

import subprocess
import sys

from cluster import cluster
from two_sites import attempt, make, uri
from verdict import CONTROL, conclude, need

# The host's end of a tunnel, as under `ssh HOST COMMAND`. Each line is a request of one of its clients.
RELAY = """import struct, sys
from nbd import Disk
clients = {}
for name, request in map(str.split, sys.stdin):
    if request == "write":
        clients[name] = Disk(sys.argv[1])
        clients[name].write(0, name.encode())
    else:
        clients[name].sock.sendall(struct.pack(">IHHQQI", 0x25609513, 0, 2, 0, 0, 0))
        clients[name].sock.recv(1)
    print("done", flush=True)
"""


def check() -> tuple[bool, str]:
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1) as c:
        make(c)
        c.run("launch", "east:shop", "--disks-only")
        command = [sys.executable, "-c", RELAY, uri(c, "east:shop")]
        with subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        ) as relay:

            def carry(line: str) -> None:
                print(line, file=relay.stdin, flush=True)
                need(lambda: relay.stdout and relay.stdout.readline(), 0, line)

            carry("guest write")
            (host,) = c.nodes("east", "host")
            c.kill(host)
            c.dev("start", host["name"])
            need(lambda: c.run("show", "east:shop")["vms"][0]["state"] == "serving", 30, "the host")
            if not CONTROL:
                carry("tool write")
                carry("tool leave")
            refusal = attempt(c, "stop", "east:shop")[1]
            return bool(refusal), refusal or "a plain stop fenced the guest's disk"


conclude(check)
