"""In a rehearsal, a web guest reaches its database on another host, and a check reaches the web guest. The standby's
real bridge sees none of their frames, and no arrival hook runs. A real failover then shows that both would be noticed.

The database's agent is killed first, so its card must be plugged in again, or its clone be begun again. In the
control no agent is killed."""

import ctypes
import json
import os
import socket
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bridged_guests import bridged, ports
from cluster import scratch_folder
from real_guests import load, qemus, vm
from verdict import CONTROL, SetUpFailed, conclude, need, require_root, shell, until

CLONE_NEWNET = 0x40000000
# No host holds both, and the guests use only a little.
MEMORY = f"{os.sysconf('SC_PHYS_PAGES') * os.sysconf('SC_PAGE_SIZE') * 55 // 100 >> 20}MiB"
DB = """ifconfig eth0 10.9.0.2 up; mkdir /www; echo "db boot $(cat /mnt/boots)" > /www/row
exec httpd -f -p 5432 -h /www"""
WEB = """ifconfig eth0 10.9.0.3 up; mkdir -p /www/cgi-bin; cp /page /www/cgi-bin; exec httpd -f -h /www"""
PAGE = b"#!/bin/sh\necho; echo web has $(wget -qO- http://10.9.0.2:5432/row)\n"
CHECK = """#!{python}
import os, pathlib, subprocess, time, urllib.request
subprocess.run(["ip", "address", "add", "10.9.0.250/24", "dev", "eth0"], check=True)
pathlib.Path("{scratch}/vms").write_text(os.environ["FLOCKSHIFT_VMS"])
while not os.path.exists("{scratch}/go"):
    time.sleep(0.1)
direct = urllib.request.build_opener(urllib.request.ProxyHandler(dict()))
while True:
    try:
        page = direct.open("http://10.9.0.3/cgi-bin/page", timeout=20).read().decode()
        if "db" in page:
            break
    except OSError:
        time.sleep(0.5)
print(os.environ["FLOCKSHIFT_NETWORKS"], page)
"""


def guests_frames(listener: socket.socket) -> int:
    count = 0
    try:
        while True:
            count += listener.recv(2048)[6:10] == bytes.fromhex("5254000a")
    except BlockingIOError:
        return count


def tier(folder: Path, name: str, number: int, script: str, more: str) -> str:
    card = f'nics = [{{ mac = "52:54:00:0a:00:0{number}", network = "public" }}]'
    more = f"{more}\nready_timeout = 3000\n{card}"
    return vm(folder, name, "mem=192M", script, {"page": PAGE}, True, more, memory=MEMORY)


def check():
    with scratch_folder() as folder:
        tiers = [
            tier(folder, "db", 2, DB, "ready = 5432"),
            tier(folder, "web", 3, WEB, 'ready = 80\nafter = ["db"]'),
        ]
        # Only now, since the guests' programs are downloaded.
        if ctypes.CDLL(None).unshare(CLONE_NEWNET):
            raise SetUpFailed("cannot enter a network namespace")
        shell("ip", "link", "set", "lo", "up")
        return rehearse(tiers)


def rehearse(tiers: list[str]):
    with bridged("--nodes", 1, "--hosts", 2, "--link-nodes", 1, "--cache", "64MiB") as c:
        arrivals, hook, program = c.scratch / "arrivals", c.scratch / "hook", c.scratch / "check"
        hook.write_text(f"#!/bin/sh\ntouch {arrivals}\n")
        program.write_text(CHECK.format(python=sys.executable, scratch=c.scratch))
        for file in (hook, program):
            file.chmod(0o755)
        for host in c.nodes("west", "host"):
            settings = c.home / host["name"] / "node" / "node.toml"
            c.kill(host)
            text = settings.read_text().replace("[host]\n", f'[host]\narrive_hook = "{hook}"\n')
            settings.write_text(text)
            c.dev("start", host["name"])
        need(lambda: c.run("status", "west")["healthy"], 120, "the hosts")

        acme = ("--project", "acme")
        load(c, "east", "shop", *tiers, flags=acme)
        c.run("launch", "east:shop", *acme)
        c.run("copy", "east:shop", "west", *acme)
        real = set(qemus(c))
        listener = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3))
        listener.bind(("br-west", 0))
        listener.setblocking(False)

        with ThreadPoolExecutor() as pool:
            rehearsal = pool.submit(c.run, "site", "rehearse", "east", "west", "--check", program)
            told = c.scratch / "vms"
            try:
                need(
                    lambda: rehearsal.done() or (told.exists() and told.read_text()),
                    600,
                    "the check",
                )
                if rehearsal.done():
                    return (
                        False,
                        f"it ended unchecked: {rehearsal.exception() or rehearsal.result()}",
                    )
                hosts = {it["name"]: it["host"] for it in json.loads(told.read_text())}
                taps = ports("br-west")
                if not CONTROL:
                    c.kill(next(it for it in c.nodes("west", "host") if it["name"] == hosts["db"]))
                    c.dev("start", hosts["db"])
            finally:
                (c.scratch / "go").touch()
            if rehearsal.exception():
                return False, f"the rehearsal failed: {rehearsal.exception()}"
        [shop] = rehearsal.result()["flocks"]
        if "public web has db boot" not in shop["check_output"] or hosts["db"] == hosts["web"]:
            return False, f"on {hosts}, the check found {shop}"
        if (leaked := guests_frames(listener)) or taps or arrivals.exists():
            return False, f"{leaked} frames, ports {taps}, arrival hook: {arrivals.exists()}"
        if not until(lambda: set(qemus(c)) == real, 120):
            return False, f"the QEMUs were {real}, and are {qemus(c)}"

        c.run("site", "failover", "east", "west", "--force", "--even-if-up")
        need(lambda: guests_frames(listener), 600, "the real guests' frames")
        need(arrivals.exists, 120, "the real guests' arrival hook")
        return True, f"ready in {shop['ready_s']:.1f} s, {shop['notes']}, with no frame outside"


require_root()
conclude(check)
