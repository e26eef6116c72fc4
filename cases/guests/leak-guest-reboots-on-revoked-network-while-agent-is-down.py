# Expected to fail: A guest that reboots while its agent is down boots on a network that was revoked meanwhile.
"""A guest that reboots after `network revoke` stays off, also if its host's agent was down from before the revocation
until after the reboot. In the control the agent is back before the reboot. Needs root."""

from api_calls import as_project, must
from bridged_guests import bridged, console, ports
from real_guests import kill_qemus, vm
from verdict import CONTROL, conclude, enter_namespace, need, shell, until

CARD = 'nics = [{ mac = "52:54:00:0a:00:01", network = "public" }]'
SCRIPT = """ifconfig eth0 10.9.0.2 up; echo WAITING
until ping -c 1 -W 1 10.9.0.1 > /dev/null; do :; done; echo REBOOTING; reboot -n -f"""


def check() -> tuple[bool, str]:
    with bridged("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB") as c:
        try:
            acme, file = as_project(c, "acme"), c.scratch / "shop.toml"
            file.write_text('name = "shop"\n' + vm(c.scratch, "web", script=SCRIPT, more=CARD))
            must(acme("import", file, "east"))
            (guest,) = must(acme("launch", "east:shop"))["vms"]
            need(
                lambda: "WAITING" in console(guest) and "READY" in console(guest), 180, "the guest"
            )
            (host,) = c.nodes("east", "host")
            c.kill(host)
            c.run("network", "revoke", "east", "public", "acme")

            def state() -> str:
                return must(acme("show", "east:shop"))["vms"][0]["state"]

            def start_agent() -> None:
                c.dev("start", host["name"])
                need(lambda: state() not in ("unknown", "stalled", "starting"), 90, "the agent")

            if CONTROL:
                start_agent()
            shell("ip", "address", "add", "10.9.0.1/24", "dev", "br-east")
            need(lambda: "REBOOTING" in console(guest), 90, "the reboot")
            shell("ip", "address", "flush", "dev", "br-east")
            if not CONTROL:
                until(lambda: not ports("br-east"), 20)
                start_agent()
            need(lambda: not ports("br-east") or "boot 2" in console(guest), 180, "an outcome")
            is_cut = until(lambda: not ports("br-east"), 15)
            return bool(is_cut), (
                f"it is {state()}; it booted again: {'boot 2' in console(guest)}; "
                f"the bridge's ports: {ports('br-east')}"
            )
        finally:
            kill_qemus(c)


enter_namespace()
conclude(check)
