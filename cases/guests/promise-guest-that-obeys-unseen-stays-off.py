"""After an agent's restart, `stop` works for an idle hypervisor that obeys in time. A guest that obeys late, or unseen behind a relay, is booted again."""

from other_hypervisor import boots, hung_up_on, stop_all
from verdict import CONTROL, conclude, until

PROMPT = ["idle", "idle-lazy"]
FLOCKS = [*PROMPT, "idle-slow", "idle-relayed"]


def check():
    with hung_up_on(FLOCKS, restarts=not CONTROL) as c:
        failed = list(stop_all(c, FLOCKS, "--timeout", "20s"))

        def off():
            return [flock for flock in failed if boots(c, flock) < 2]

        if not until(lambda: not off(), 40) or set(PROMPT) & set(failed):
            return False, f"`stop` failed for {failed}, and left {off()} off"
        again = stop_all(c, failed)
        return not again, f"{failed} were booted again; a second `stop` failed for {again}"


conclude(check)
