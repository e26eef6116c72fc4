"""Connections that show no token or certificate do not use up a node's descriptors, nor keep its clients out."""

import resource
import socket
import subprocess
import time
from pathlib import Path

from sites_by_hand import Sites, main

DESCRIPTORS = 1024


class LimitedSites(Sites):
    def start(self, name, program=None, env=None):
        limit = ["prlimit", f"--nofile={DESCRIPTORS}"]
        command = [*limit, self.program, "node", "run", "--dir", self.home / name / "node"]
        with self.open_log(name) as log:
            self.nodes[name]["process"] = subprocess.Popen(command, stdout=log, stderr=log)


def trial(sites, control):
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    sites.site("east", {"e1": "catalog,link,storage"})
    host, port = sites.nodes["e1"]["address"].split(":")
    descriptors = Path(f"/proc/{sites.nodes['e1']['process'].pid}/fd")

    # The ports for calls within the site and for the API.
    for offset in (0, 1):
        idle, peak = [], 0
        for _ in range(11):
            for _ in range(1 if control else 100):
                idle.append(socket.create_connection((host, int(port) + offset)))
            time.sleep(0.2)
            peak = max(peak, len(list(descriptors.iterdir())))
        if peak >= DESCRIPTORS:
            return False, f"{len(idle)} idle connections left the node no descriptor"
        sites.load("east", f"shop{offset}", {"vm": b"x" * 4096})
        [connection.close() for connection in idle]
    return True, f"the node had at most {peak} descriptors open, and took an import"


main(trial, kind=LimitedSites)
