"""A VM that has both `freeze = true` and a network card boots. With --control it has only the card."""

from bridged_guests import HELPER
from one_host import import_flock, set_host, vms, writes_on
from real_guests import killing_qemus, vm
from sites_by_hand import Sites, main
from verdict import enter_namespace, shell

CARD = 'nics = [{ mac = "52:54:00:0a:00:01", network = "br0" }]'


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
    more = CARD if control else f"{CARD}\nfreeze = true"
    import_flock(s, vm(s.home, "a", "flock=write", more=more))
    is_launched, said = s.attempt("launch", "east:f")
    if not is_launched:
        return False, str(said)
    return writes_on(vms(s)[0]["console"], 120), "it was launched"


enter_namespace()
main(killing_qemus(trial))
