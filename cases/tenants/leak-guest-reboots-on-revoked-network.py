"""A guest that reboots itself after `network revoke` stays off, and `show` says why. With --control the
network is granted again first, and it boots."""

from api_calls import as_project, must
from bridged_guests import bridged, console, ports
from real_guests import vm
from verdict import CONTROL, conclude, enter_namespace, need, shell

# The second card stays granted, and brings the word to reboot.
CARD = """nics = [{ mac = "52:54:00:0a:00:01", network = "public" },
  { mac = "52:54:00:0a:00:02", network = "second" }]"""
SCRIPT = """ifconfig eth1 10.9.0.2 up; echo WAITING
until ping -c 1 -W 1 10.9.0.1; do :; done; sleep 3; sync; reboot -f"""


def check() -> tuple[bool, str]:
    with bridged("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB") as c:
        c.run("network", "set", "east", "second", "--bridge", "br-west")
        c.run("network", "grant", "east", "second", "acme")
        acme, file = as_project(c, "acme"), c.scratch / "shop.toml"
        file.write_text('name = "shop"\n' + vm(c.scratch, "web", script=SCRIPT, more=CARD))
        must(acme("import", file, "east"))
        (guest,) = must(acme("launch", "east:shop"))["vms"]
        need(lambda: "WAITING" in console(guest), 120, "the guest")
        c.run("network", "revoke", "east", "public", "acme")
        if CONTROL:
            c.run("network", "grant", "east", "public", "acme")
        shell("ip", "address", "add", "10.9.0.1/24", "dev", "br-west")

        def is_refused() -> bool:
            (now,) = must(acme("show", "east:shop"))["vms"]
            is_explained = "revoked" in (now.get("error") or "")
            return now["state"] == "off" and is_explained and not ports("br-east")

        need(lambda: "boot 2" in console(guest) or is_refused(), 120, "the reboot")
        has_booted = "boot 2" in console(guest)
        return has_booted == CONTROL, f"it booted again: {has_booted}"


enter_namespace()
conclude(check)
