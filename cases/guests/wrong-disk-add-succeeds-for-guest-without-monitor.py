"""`disk add` on a running VM gives the guest the disk, or says that it has not and fails, also once the
host's run folder has been emptied. With --control the folder is left alone."""

import shutil
from pathlib import Path

from one_host import import_flock, writes_on
from real_guests import killing_qemus, vm
from sites_by_hand import Sites, main
from verdict import need, until

SCRIPT = "until [ -e /dev/vdb ]; do sleep 0.5; done; echo HAS-THE-DISK"


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.site("east", {"c": "catalog,link,storage", "h": "host"})
    import_flock(s, vm(s.home, "a", "flock=write", script=SCRIPT))
    console = s.run("launch", "east:f")["vms"][0]["console"]
    need(lambda: writes_on(console, 120), 0, "the guest's writes")
    s.stop("h")
    if not control:
        shutil.rmtree(s.home / "h/r")
    s.start("h")
    need(lambda: writes_on(console, 120), 0, "the guest to go on")
    is_added, said = s.attempt("disk", "add", "east:f", "a", "extra", "--size", "8MiB")
    if not is_added:
        return not control, f"disk add said: {said}"
    has_it = bool(until(lambda: b"HAS-THE-DISK" in Path(console).read_bytes(), 60))
    return has_it, f"disk add succeeded; the guest has the disk: {has_it}"


main(killing_qemus(trial))
