"""A node that root runs boots guests, also if its folders are in a user's home that is closed to others,
as with `sudo flockshift dev up --dir ~/lab`. With --control that home is open to all."""

import os

from one_host import import_flock, vms, writes_on
from real_guests import killing_qemus, vm
from sites_by_hand import Sites, main
from verdict import require_root

USER = 41997


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    home = s.home / "h"
    home.mkdir()
    home.chmod(0o755 if control else 0o750)
    os.chown(home, USER, USER)
    s.site("east", {"c": "catalog,link,storage", "h": "host"})
    import_flock(s, vm(s.home, "a", "flock=write"))
    is_launched, said = s.attempt("launch", "east:f")
    if not is_launched:
        return False, str(said)
    return writes_on(vms(s)[0]["console"], 120), "it was launched"


require_root()
main(killing_qemus(trial))
