"""A running guest stays on its bridge when its network is given another. It is unplugged from there, and hears nothing
more, once the network is removed. In the control the network keeps its bridge. Needs root."""

import re
import socket

from api_calls import as_project, must
from bridged_guests import bridged, console
from real_guests import kill_qemus, vm
from verdict import CONTROL, conclude, enter_namespace, need, shell, until

CARD = 'nics = [{ mac = "52:54:00:0a:00:01", network = "public" }]'
SCRIPT = """ifconfig eth0 10.9.0.2 up; echo WAITING
until ping -c 1 -W 1 10.9.0.1 > /dev/null; do sleep 0.2; done; echo REACHED
while sleep 0.5; do echo HEARD $(awk '/eth0/ { print $3 }' /proc/net/dev) .; done"""


def check() -> tuple[bool, str]:
    with bridged("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB") as c:
        try:
            acme, file = as_project(c, "acme"), c.scratch / "shop.toml"
            file.write_text('name = "shop"\n' + vm(c.scratch, "web", script=SCRIPT, more=CARD))
            must(acme("import", file, "east"))
            (guest,) = must(acme("launch", "east:shop"))["vms"]
            need(lambda: "WAITING" in console(guest), 180, "the guest")
            c.run("network", "set", "east", "public", "--bridge", "br-east" if CONTROL else "br2")
            shell("ip", "address", "add", "10.9.0.1/24", "brd", "+", "dev", "br-east")
            if not until(lambda: "REACHED" in console(guest), 60):
                return False, "the guest lost its network with the change of bridge"

            def frames_heard() -> int:
                """After a broadcast."""
                with socket.socket(type=socket.SOCK_DGRAM) as sender:
                    sender.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
                    sender.sendto(b"secret", ("10.9.0.255", 9))
                said = len(counts())
                need(lambda: len(counts()) > said + 2, 120, "the guest's count")
                return int(counts()[-1])

            def counts() -> list[str]:
                return re.findall(r"HEARD (\d+) \.", console(guest))

            need(lambda: frames_heard() < frames_heard(), 0, "a broadcast to arrive")
            c.run("network", "rm", "east", "public")
            before, after = frames_heard(), frames_heard()
            return before == after, f"after `network rm` it heard {after - before} frames"
        finally:
            kill_qemus(c)


enter_namespace()
conclude(check)
