# Takes 2 minutes
"""After `network revoke` a guest uses the bridge in no boot, also once its host's
run folder has been emptied. With --control the folder is left alone."""

import shutil
from pathlib import Path

from bridged_guests import HELPER
from one_host import set_host, writes_on
from real_guests import killing_qemus, qemus, vm
from sites_by_hand import Sites, main
from verdict import enter_namespace, need, shell, until

CARD = 'nics = [{ mac = "52:54:00:0a:00:01", network = "public" }]'
SCRIPT = """ifconfig eth0 10.9.0.2 up
until ping -c 1 -W 1 10.9.0.1; do :; done; echo ON-THE-BRIDGE; sleep 5; sync; reboot -f"""
ACME = "--project", "acme"


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    shell("ip", "link", "add", "br0", "up", "type", "bridge")
    helper = s.home / "bridge-helper"
    helper.write_text(HELPER)
    helper.chmod(0o755)
    s.found("east", "c", "catalog,link,storage")
    s.join("east", "h", "host", start=False)
    set_host(s, bridge_helper=helper)
    s.start("h")
    s.settle("east")
    s.run("network", "set", "east", "public", "--bridge", "br0")
    s.run("network", "grant", "east", "public", "acme")
    entry = vm(s.home, "a", "flock=write", script=SCRIPT, more=CARD)
    (s.home / "f.toml").write_text(f'name = "f"\n{entry}')
    s.run("import", "f.toml", "east", *ACME)
    console = s.run("launch", "east:f", *ACME)["vms"][0]["console"]
    need(lambda: writes_on(console, 120), 0, "the guest's writes")
    s.stop("h")
    if not control:
        shutil.rmtree(s.home / "h/r")
    s.start("h")
    need(lambda: writes_on(console, 120), 0, "the guest to go on")
    s.run("network", "revoke", "east", "public", "acme")
    shell("ip", "address", "add", "10.9.0.1/24", "dev", "br0")

    def boots() -> int:
        return Path(console).read_bytes().count(b"ON-THE-BRIDGE")

    until(lambda: boots() > 1 or not qemus(s), 120)
    return not boots(), f"{boots()} of its boots used the bridge after the revocation"


enter_namespace()
main(killing_qemus(trial))
