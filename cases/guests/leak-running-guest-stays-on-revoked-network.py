"""Once `network revoke` has succeeded, the project's running guests reach nothing on that network. Needs root.

In the control the flock is stopped, as the manual advises."""

from api_calls import as_project, must
from bridged_guests import bridged, console
from real_guests import kill_qemus, vm
from verdict import CONTROL, conclude, enter_namespace, need, shell, until

CARD = 'nics = [{ mac = "52:54:00:0a:00:01", network = "public" }]'
SCRIPT = """ifconfig eth0 10.9.0.2 up; echo WAITING
until ping -c 1 -W 1 10.9.0.1 > /dev/null; do :; done; echo REACHED"""


def check() -> tuple[bool, str]:
    with bridged("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB") as c:
        try:
            acme, file = as_project(c, "acme"), c.scratch / "shop.toml"
            file.write_text('name = "shop"\n' + vm(c.scratch, "web", script=SCRIPT, more=CARD))
            must(acme("import", file, "east"))
            (guest,) = must(acme("launch", "east:shop"))["vms"]
            need(lambda: "WAITING" in console(guest), 180, "the guest")
            c.run("network", "revoke", "east", "public", "acme")
            if CONTROL:
                must(acme("stop", "east:shop", "--force"))
            until(lambda: False, 5)
            shell("ip", "address", "add", "10.9.0.1/24", "dev", "br-east")
            has_reached = bool(until(lambda: "REACHED" in console(guest), 20))
            return not has_reached, f"a machine that joined 5 s later was reached: {has_reached}"
        finally:
            kill_qemus(c)


enter_namespace()
conclude(check)
