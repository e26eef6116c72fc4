"""Area: guests. A rehearsal's check reaches the web guest of a flock that also has a VM with no network card.

The two VMs go to two hosts. Two flocks have them in opposite orders, so that in one the VM with no card is on the first
host by name. In the control that VM has a card too."""

import ctypes
import json
import os
import sys

from bridged_guests import bridged
from cluster import scratch_folder
from real_guests import load, vm
from two_sites import attempt
from verdict import CONTROL, SetUpFailed, conclude, require_root, shell

CLONE_NEWNET = 0x40000000
# No host holds two, and the guests use only a little.
MEMORY = f"{os.sysconf('SC_PHYS_PAGES') * os.sysconf('SC_PAGE_SIZE') * 55 // 100 >> 20}MiB"
WEB = "ifconfig eth0 10.9.0.3 up; mkdir /www; echo hello > /www/page; exec httpd -f -h /www"
# The guest is ready, so it listens already.
CHECK = """#!{python}
import os, pathlib, subprocess, sys, time, urllib.request
subprocess.run(["ip", "address", "add", "10.9.0.250/24", "dev", "eth0"], check=True)
pathlib.Path("{scratch}", os.environ["FLOCKSHIFT_FLOCK"] + ".vms").write_text(os.environ["FLOCKSHIFT_VMS"])
direct = urllib.request.build_opener(urllib.request.ProxyHandler(dict()))
for _ in range(12):
    try:
        print(direct.open("http://10.9.0.3/page", timeout=20).read().decode())
        sys.exit(0)
    except OSError as error:
        last = error
        time.sleep(1)
sys.exit(str(last))
"""


def card(number: int) -> str:
    return f'nics = [{{ mac = "52:54:00:0a:00:0{number}", network = "public" }}]'


def flock(folder, batch: str, web: str, number: int) -> list[str]:
    ready = f"ready = 80\nready_timeout = 3000\n{card(number)}"
    vms = {
        batch: vm(folder, batch, "mem=192M", more=card(number + 1) * CONTROL, memory=MEMORY),
        web: vm(folder, web, "mem=192M", WEB, agent=True, more=ready, memory=MEMORY),
    }
    return [vms[name] for name in sorted(vms)]


def check():
    with scratch_folder() as folder:
        flocks = {
            "one": flock(folder, "a-batch", "b-web", 1),
            "two": flock(folder, "b-batch", "a-web", 3),
        }
        # Only now, since the guests' programs are downloaded.
        if ctypes.CDLL(None).unshare(CLONE_NEWNET):
            raise SetUpFailed("cannot enter a network namespace")
        shell("ip", "link", "set", "lo", "up")
        return rehearse(flocks)


def rehearse(flocks: dict[str, list[str]]):
    with bridged("--nodes", 1, "--hosts", 2, "--link-nodes", 1, "--cache", "64MiB") as c:
        program, acme = c.scratch / "check", ("--project", "acme")
        program.write_text(CHECK.format(python=sys.executable, scratch=c.scratch))
        program.chmod(0o755)
        for name, vms in flocks.items():
            load(c, "east", name, *vms, flags=acme)
            c.run("launch", f"east:{name}", *acme)
            c.run("copy", f"east:{name}", "west", *acme)
        for name in [*flocks] * 5:
            words = "site", "rehearse", "east", "west", "--match", name, "--check", program
            attempt(c, *words, timeout=900)
            [row] = c.run("site", "rehearsal", "west")["flocks"]
            if row["check_output"] is None:
                raise SetUpFailed(f"the check never ran: {row}")
            vms = json.loads((c.scratch / f"{name}.vms").read_text())
            hosts = {it["name"][2:]: it["host"] for it in vms}
            if hosts["batch"] < hosts["web"]:
                saw = f"on {hosts} it is {row['state']}, and its check said {row['check_output']!r}"
                return row["state"] == "done", saw
        raise SetUpFailed("the VM with no card never went to the first host")


require_root()
conclude(check)
