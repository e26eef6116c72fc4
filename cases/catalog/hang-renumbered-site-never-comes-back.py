"""A site whose nodes were all given new addresses by repeating `node join` comes back on them after a restart."""

import os
import subprocess
import time

from sites_by_hand import main
from verdict import enter_namespace, until

enter_namespace()
NODES = {"e1": "catalog,link,storage", "e2": "catalog,link,storage", "e3": "catalog,link,storage"}


def ip(verb, net):
    for last in 1, 2, 3:
        subprocess.run(["ip", "address", verb, f"{net}.{last}/32", "dev", "lo"], check=True)


def trial(s, control):
    s.net = "10.1.0"
    ip("add", "10.1.0"), ip("add", "10.2.0")
    s.site("east", NODES)
    until(lambda: all(len(s.voters(name)) == 3 for name in NODES), 30)
    time.sleep(3)
    image = {"a": os.urandom(1 << 20)}
    s.load("east", "f", image)
    token = s.token("east")
    for name, node in s.nodes.items():
        node["address"] = node["address"].replace("10.1.", "10.2.")
        s.rejoin(name, token, timeout=40)
    time.sleep(3)
    # The machines go down together, and come up on the new network alone.
    s.stop(*NODES, how=15)
    if not control:
        ip("del", "10.1.0")
    for name in NODES:
        s.start(name)
    s.list_urls("east")
    if until(lambda: s.run("status", "east", timeout=10)["healthy"], 40):
        return s.export("east:f") == image, "the site came back at its new addresses"
    return False, "every join succeeded; `status` has had no answer for 40 s after the restart"


main(trial)
