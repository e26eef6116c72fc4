"""On a host with no hooks, a plain `stop` is refused while a client behind a relay has yet to dial again,
also if the relay's clients reach it over a terminal, as under `ssh -t HOST COMMAND`, or through a filter, as
under `ssh HOST 'decode | COMMAND | encode'`. With --control no other client comes and goes meanwhile."""

import os
import subprocess
import sys
import tty
from contextlib import ExitStack

from cluster import cluster
from two_sites import attempt, make, uri
from verdict import CONTROL, conclude, need

# The host's end of a tunnel. Each line is a request of one of its clients.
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


def is_fenced(way: str) -> bool:
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1) as c, ExitStack() as stack:
        make(c)
        c.run("launch", "east:shop", "--disks-only")
        command = [sys.executable, "-c", RELAY, uri(c, "east:shop")]
        if way == "terminal":
            near, far = os.openpty()
            tty.setraw(far)
            relay = subprocess.Popen(command, stdin=far, stdout=far, stderr=far)
            os.close(far)
            stack.callback(relay.wait)
            stack.callback(relay.kill)
            requests = answers = stack.enter_context(open(near, "r+b", buffering=0))
        else:
            line = ["sh", "-c", 'cat | "$@" | cat', "sh", *command]
            pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
            relay = stack.enter_context(subprocess.Popen(line, bufsize=0, **pipes))
            requests, answers = relay.stdin, relay.stdout

        def carry(line: str) -> None:
            requests.write(f"{line}\n".encode())
            need(lambda: answers.readline() == b"done\n", 0, line)

        carry("guest write")
        (host,) = c.nodes("east", "host")
        c.kill(host)
        c.dev("start", host["name"])
        need(lambda: c.run("show", "east:shop")["vms"][0]["state"] == "serving", 120, "the host")
        if not CONTROL:
            carry("tool write")
            carry("tool leave")
        return not attempt(c, "stop", "east:shop")[1]


def check() -> tuple[bool, str]:
    ways = [way for way in ("terminal", "filter") if is_fenced(way)]
    return not ways, f"a plain stop fenced the guest's disk behind: {ways or 'neither'}"


conclude(check)
