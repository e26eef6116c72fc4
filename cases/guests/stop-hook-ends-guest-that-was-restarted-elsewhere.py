"""A host that returns runs its stop hook, once, for another hypervisor's guest whose VM was restarted elsewhere.

That holds for an agent that was paused, and for one that was dead."""

import signal
import time

from lost_hosts import AFTER_S, PATIENCE_S, Served, await_nodes, found
from sites_by_hand import Sites, main
from verdict import until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    log = s.home / "stops"
    log.touch()
    found(s, stores="a", hosts="ab", stop=f'echo "$host $1 $2 $3 $FLOCKSHIFT_OUSTED" >> {log}')
    s.run("site", "set", "east", "--restart-after", AFTER_S)
    flock, due = Served(s, "shop"), []
    for how in signal.SIGSTOP, signal.SIGKILL:
        old = flock.host
        due.append(f"{old} acme/shop a {flock.uri} 1")
        s.signal(old, how)
        if not flock.await_restart():
            return False, f"the VM is still {flock.shown()}"
        if how == signal.SIGSTOP:
            s.signal(old, signal.SIGCONT)
        else:
            s.start(old)
        until(lambda: due[-1] in log.read_text(), PATIENCE_S)
        await_nodes(s)
    time.sleep(2)
    return log.read_text().splitlines() == due, f"the stop hooks ran as: {log.read_text()!r}"


main(trial)
