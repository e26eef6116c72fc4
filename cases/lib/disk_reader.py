"""A process that reads a disk of east:f once, and stays connected."""

import subprocess
import sys

from cluster import Cluster

# It ends when the agent hangs up.
READER = (
    "import nbd, sys; d = nbd.Disk(sys.argv[1]); d.read(0, 512); print(flush=True); d.sock.recv(1)"
)


def start_reader(c: Cluster) -> subprocess.Popen:
    command = [sys.executable, "-c", READER, c.disks("east:f")[0]]
    reader = subprocess.Popen(command, stdout=subprocess.PIPE)
    reader.stdout.readline()
    return reader
