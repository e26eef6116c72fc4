"""Under the packaged hooks a card sends only from its own address, unless its XML has a `<filterref>`.

This card has none, since the operator has commented it out. In the control the line is deleted."""

import subprocess

import two_domains as set_up
from two_domains import FILES, OWN, two_domains
from verdict import CONTROL, conclude, enter_namespace, need

OTHER = "52:54:00:0b:00:01"
SCRIPT = f"""for address in {OWN} {OTHER}; do
  ifconfig eth0 down; ifconfig eth0 hw ether $address; ifconfig eth0 10.9.0.2 up
  ping -c 1 -W 1 10.9.0.1
done
echo SENT"""
COMMENT = "<!-- <filterref filter='clean-traffic'/> -->\n"


def check() -> tuple[bool, str]:
    if not CONTROL:
        set_up.CARD = set_up.CARD.replace("</interface>", f"{COMMENT}</interface>")
    with two_domains(SCRIPT) as c:
        need(lambda: c.works("launch", "east:f", "--disks-only", timeout=200), 30, "the launch")
        said = FILES / "a.console"
        need(lambda: "SENT" in said.read_text(errors="replace"), 120, "the guest's frames")
        learnt = subprocess.check_output(["bridge", "fdb", "show", "br", "br0"], text=True)
        need(lambda: OWN in learnt, 0, "its own address")
        return OTHER not in learnt, f"the bridge has learnt another address: {OTHER in learnt}"


enter_namespace()
conclude(check)
