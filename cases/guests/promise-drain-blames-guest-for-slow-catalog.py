"""A drain moves a guest that writes little, although each sync of the catalog takes 0.5 s.

In the control it takes 1 ms."""

import time

from real_guests import console, killing_qemus, vm
from sites_by_hand import main
from slow_catalog import delay_syncs
from verdict import need

SCRIPT = "while sleep 0.1; do date >> /mnt/log && sync && echo WROTE; done"


def trial(s, control):
    s.site("east", {"c1": "catalog,link", "s1": "storage", "h1": "host"})
    (s.home / "f.toml").write_text('name = "f"\n' + vm(s.home, "a", script=SCRIPT))
    s.run("import", "f.toml", "east")
    s.run("launch", "east:f")
    s.join("east", "h2", "host")
    s.settle("east")
    need(lambda: "WROTE" in console(s, "east:f", "a")(), 120, "the guest's writes")
    slow = delay_syncs(s, "c1", 1 if control else 500)
    try:
        time.sleep(1)
        is_drained, said = s.attempt("node", "drain", "east", "h1", "--wait")
    finally:
        slow.terminate()
    return is_drained, f"the drain: {said}"


main(killing_qemus(trial))
