"""A guest that has powered itself off stays off until `launch`, also if its host then loses its run folder, as at a
reboot. With --control the folder is left alone."""

import shutil
import time
from pathlib import Path

from one_host import import_flock, vms
from real_guests import killing_qemus, qemus, vm
from sites_by_hand import Sites, main
from verdict import need, until

SCRIPT = "sleep 1; sync; echo WORK-DONE; poweroff -nf"


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.site("east", {"c": "catalog,link,storage", "h": "host"})
    import_flock(s, vm(s.home, "a", script=SCRIPT))
    console = Path(s.run("launch", "east:f")["vms"][0]["console"])
    need(lambda: vms(s)[0]["state"] == "off" and not qemus(s), 180, "the power-off")
    time.sleep(3)
    s.stop("h")
    if not control:
        shutil.rmtree(s.home / "h/r")
    s.start("h")
    need(lambda: vms(s)[0]["state"] != "unknown", 60, "the agent")
    if until(lambda: qemus(s), 10):
        return False, "it was booted with no `launch`"
    state = vms(s)[0]["state"]
    s.run("launch", "east:f")
    boots = bool(until(lambda: b"boot 2" in console.read_bytes(), 180))
    return state == "off" and boots, f"it was {state}, and `launch` boots it: {boots}"


main(killing_qemus(trial))
