"""On a shared network, no frame of a project's guest reaches the bridge from an address in another project's prefix.

Needs root."""

import subprocess

from api_calls import as_project, must
from bridged_guests import bridged, console
from real_guests import vm
from verdict import CONTROL, conclude, enter_namespace, need, until

OWN, OTHERS = "52:54:00:0a:00:01", "52:54:00:0b:00:01"
CARD = f'nics = [{{ mac = "{OWN}", network = "public" }}]'
# Each ping makes it send a frame. The control keeps its own address.
SCRIPT = f"""for address in {OWN} {OWN if CONTROL else OTHERS}; do
  ifconfig eth0 down; ifconfig eth0 hw ether $address; ifconfig eth0 10.9.0.2 up
  ping -c 1 -W 1 10.9.0.1
done
echo SENT"""


def learnt() -> str:
    return subprocess.check_output(["bridge", "fdb", "show", "br", "br-east"], text=True)


def check():
    with bridged("--nodes", 3, "--hosts", 1) as c:
        for project, address in ("acme", OWN), ("other", OTHERS):
            c.run("network", "grant", "east", "public", project, "--mac-prefix", address[:11])
        acme, file = as_project(c, "acme"), c.scratch / "shop.toml"
        file.write_text('name = "shop"\n' + vm(c.scratch, "web", script=SCRIPT, more=CARD))
        must(acme("import", file, "east"))
        (guest,) = must(acme("launch", "east:shop"))["vms"]
        need(lambda: "SENT" in console(guest) and OWN in learnt(), 120, "the guest's frames")
        is_learnt = bool(until(lambda: OTHERS in learnt(), 2))
        return (
            not is_learnt,
            f"the bridge has the other project's address at acme's port: {is_learnt}",
        )


enter_namespace()
conclude(check)
