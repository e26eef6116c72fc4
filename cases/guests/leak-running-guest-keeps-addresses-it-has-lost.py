"""A guest of the last release runs on through the upgrade, and still sends only from its project's
addresses. Once those are another project's, it sends nothing. With --control it never takes a foreign
address, and the grants stay."""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from api_calls import as_project, must
from bridged_guests import bridged, console, ports
from cluster import binary
from last_release import last_release
from real_guests import qemus, vm
from verdict import CONTROL, conclude, enter_namespace, need, shell, until

OWN, OTHERS = "52:54:00:0a:00:01", "52:54:00:0b:00:01"
CARD = f'nics = [{{ mac = "{OWN}", network = "public" }}]'
SCRIPT = f"""while :; do for address in {OWN} {OWN if CONTROL else OTHERS}; do
  ifconfig eth0 down; ifconfig eth0 hw ether $address; ifconfig eth0 10.9.0.2 up
  ping -c 1 -W 1 10.9.0.1
done; echo ROUND; done"""


def check() -> tuple[bool, str]:
    present = binary()
    os.environ["FLOCKSHIFT_BIN"] = str(last_release())
    with bridged("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB") as c:
        for project, address in ("acme", OWN), ("other", OTHERS):
            c.run("network", "grant", "east", "public", project, "--mac-prefix", address[:11])
        acme, file = as_project(c, "acme"), c.scratch / "shop.toml"
        file.write_text('name = "shop"\n' + vm(c.scratch, "web", script=SCRIPT, more=CARD))
        must(acme("import", file, "east"))
        (guest,) = must(acme("launch", "east:shop"))["vms"]
        first = qemus(c)

        def senders() -> set[str]:
            """Those that the bridge hears in a whole round of the guest's."""
            shell("ip", "link", "set", *ports("br-east"), "type", "bridge_slave", "fdb_flush")
            rounds = console(guest).count("ROUND")
            need(lambda: console(guest).count("ROUND") > rounds + 1, 120, "the guest's frames")
            learnt = subprocess.check_output(["bridge", "fdb", "show", "br", "br-east"], text=True)
            return {address for address in (OWN, OTHERS) if address in learnt}

        need(lambda: senders() == {OWN}, 0, "its addresses")
        c.program, nodes = present, c.dev("status")["nodes"]
        with ThreadPoolExecutor() as pool:
            list(pool.map(c.kill, nodes))
            time.sleep(1)
            list(pool.map(lambda node: c.dev("start", node["name"]), nodes))
        if not until(lambda: senders() == {OWN}, 30):
            return False, f"after the upgrade the bridge hears {senders()}"
        if not CONTROL:
            c.run("network", "revoke", "east", "public", "acme")
            c.run("network", "grant", "east", "public", "other", "--mac-prefix", OWN[:11])
            if not until(lambda: not senders(), 30):
                return False, f"once its prefix is another's, the bridge hears {senders()}"
        return qemus(c) == first, f"it kept to its addresses; its QEMUs: {first}, then {qemus(c)}"


enter_namespace()
conclude(check)
