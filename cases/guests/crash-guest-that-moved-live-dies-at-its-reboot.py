"""A guest with a network card can reboot itself after a drain has moved it live. With --control it is not
moved."""

from pathlib import Path

from bridged_guests import HELPER
from one_host import import_flock, states, vms, writes_on
from real_guests import killing_qemus, vm
from sites_by_hand import Sites, main
from verdict import enter_namespace, need, shell, until

CARD = 'nics = [{ mac = "52:54:00:0a:00:01", network = "br0" }]'
SCRIPT = """[ -e /mnt/rebooted ] && exit
ifconfig eth0 10.9.0.2 up
until ping -c 1 -W 1 10.9.0.1; do :; done; touch /mnt/rebooted; sync; reboot -f"""


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    shell("ip", "link", "add", "br0", "up", "type", "bridge")
    helper = s.home / "bridge-helper"
    helper.write_text(HELPER)
    helper.chmod(0o755)
    s.found("east", "c", "catalog,link,storage")
    for host in "h", "other":
        s.join("east", host, "host", start=False)
        file = s.home / host / "node/node.toml"
        file.write_text(file.read_text().replace("/usr/lib/qemu/qemu-bridge-helper", str(helper)))
        s.start(host)
    s.settle("east")
    import_flock(s, vm(s.home, "a", "flock=write", script=SCRIPT, more=CARD))
    (first,) = s.run("launch", "east:f")["vms"]
    need(lambda: writes_on(first["console"], 120), 0, "the guest's writes")
    if not control:
        s.run("node", "drain", "east", first["host"])
        need(lambda: vms(s)[0]["host"] != first["host"], 120, "the drain")
        need(lambda: vms(s)[0]["state"] == "running", 60, "the guest to run")
    console = Path(vms(s)[0]["console"])
    need(lambda: writes_on(str(console), 120), 0, "the guest to go on")
    shell("ip", "address", "add", "10.9.0.1/24", "dev", "br0")
    until(lambda: b"boot 2" in console.read_bytes() or vms(s)[0]["state"] == "off", 120)
    has_booted = b"boot 2" in console.read_bytes()
    return has_booted, f"it booted again: {has_booted}; it is {states(s)}"


enter_namespace()
main(killing_qemus(trial))
