"""`network revoke` fails and names the host while that host's agent is down. A guest that has rebooted meanwhile is
unplugged when the agent is back, with no further command, and the repeated command then succeeds. Needs root.

In the control the network is granted again, and the guest is reached."""

import json
import socket
from pathlib import Path

from api_calls import as_project, must
from bridged_guests import bridged, console
from client_tools import attempt
from real_guests import kill_qemus, vm
from verdict import CONTROL, conclude, enter_namespace, need, shell, until

CARD = 'nics = [{ mac = "52:54:00:0a:00:01", network = "public" }]'
# With no agent the disk answers nothing, and a write on its way would hold the reboot up.
SCRIPT = """ifconfig eth0 10.9.0.2 up
if [ -e /mnt/rebooted ]; then
  echo BACK; until ping -c 1 -W 1 10.9.0.3 > /dev/null; do sleep 0.2; done; echo REACHED; exit
fi
touch /mnt/rebooted
until [ "$(cat /mnt/boots)" = 1 ] && mount -o remount,ro /mnt; do sleep 0.1; done; echo WAITING
until ping -c 1 -W 1 10.9.0.1 > /dev/null; do :; done; reboot -n -f"""
REVOKE = "network", "revoke", "east", "public", "acme"


def await_reboot(guest: dict) -> None:
    """Gives the word. The console would not show the reset, since the firmware waits for the disk."""
    (monitor,) = Path(guest["disks"][0]["nbd_uri"].split("socket=")[1]).parent.rglob("qmp.sock")
    with socket.socket(socket.AF_UNIX) as line:
        line.settimeout(90)
        line.connect(str(monitor))
        line.sendall(b'{"execute": "qmp_capabilities"}')
        said = map(json.loads, line.makefile())
        next(it for it in said if "return" in it)
        shell("ip", "address", "add", "10.9.0.1/24", "dev", "br-east")
        next(it for it in said if it.get("event") == "RESET")


def check() -> tuple[bool, str]:
    with bridged("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB") as c:
        try:
            acme, file = as_project(c, "acme"), c.scratch / "shop.toml"
            file.write_text('name = "shop"\n' + vm(c.scratch, "web", script=SCRIPT, more=CARD))
            must(acme("import", file, "east"))
            (guest,) = must(acme("launch", "east:shop"))["vms"]
            need(lambda: {"WAITING", "FLOCK-READY"} <= {*console(guest).split()}, 180, "the guest")
            (host,) = c.nodes("east", "host")
            c.kill(host)
            for _ in "the first", "a repeat":
                status, said = attempt(c, *REVOKE)
                if not status or host["name"] not in said["error"]:
                    return False, f"with the agent down, `network revoke` said {said}"
            # An agent that is back before the reset rightly turns it into a power-off.
            await_reboot(guest)
            c.dev("start", host["name"])
            need(lambda: "BACK" in console(guest), 180, "the second boot")

            def error() -> str:
                return must(acme("show", "east:shop"))["vms"][0].get("error") or ""

            if not until(lambda: "unplugged" in error(), 90):
                return False, f"the agent is back, and `show` says {error()!r}"
            if CONTROL:
                c.run("network", "grant", "east", "public", "acme")
            shell("ip", "address", "add", "10.9.0.3/24", "dev", "br-east")
            has_reached = bool(until(lambda: "REACHED" in console(guest), 60 if CONTROL else 15))
            status, said = attempt(c, *REVOKE)
            saw = f"it reached the bridge: {has_reached}; the last revocation: {said}"
            return has_reached == CONTROL and not status, saw
        finally:
            kill_qemus(c)


enter_namespace()
conclude(check)
