"""`network revoke` fails and names the host while that host's agent is down. A guest that has rebooted meanwhile is
unplugged when the agent is back, with no further command, and the repeated command then succeeds. Needs root.

In the control the network is granted again, and the guest is reached."""

from api_calls import as_project, must
from bridged_guests import bridged, console
from client_tools import attempt
from real_guests import kill_qemus, vm
from verdict import CONTROL, conclude, enter_namespace, need, shell, until

CARD = 'nics = [{ mac = "52:54:00:0a:00:01", network = "public" }]'
SCRIPT = """ifconfig eth0 10.9.0.2 up
if [ -e /mnt/rebooted ]; then
  echo BACK; until ping -c 1 -W 1 10.9.0.3 > /dev/null; do sleep 0.2; done; echo REACHED; exit
fi
touch /mnt/rebooted; sync; echo WAITING
until ping -c 1 -W 1 10.9.0.1 > /dev/null; do :; done; echo REBOOTING; reboot -n -f"""
REVOKE = "network", "revoke", "east", "public", "acme"


def check() -> tuple[bool, str]:
    with bridged("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB") as c:
        try:
            acme, file = as_project(c, "acme"), c.scratch / "shop.toml"
            file.write_text('name = "shop"\n' + vm(c.scratch, "web", script=SCRIPT, more=CARD))
            must(acme("import", file, "east"))
            (guest,) = must(acme("launch", "east:shop"))["vms"]
            need(lambda: "WAITING" in console(guest), 180, "the guest")
            (host,) = c.nodes("east", "host")
            c.kill(host)
            for _ in "the first", "a repeat":
                status, said = attempt(c, *REVOKE)
                if not status or host["name"] not in said["error"]:
                    return False, f"with the agent down, `network revoke` said {said}"
            shell("ip", "address", "add", "10.9.0.1/24", "dev", "br-east")
            need(lambda: "REBOOTING" in console(guest), 90, "the reboot")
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
