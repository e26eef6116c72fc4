# Expected to fail: see the README's known issues.
"""A failover that was refused, since the old site is up, does not take effect when a link node that had been cut off with it returns."""

import time
from concurrent.futures import ThreadPoolExecutor

from failed_over import FAILOVER, copied
from partitioned_sites import ALL, get, main, put
from verdict import SetUpFailed, until

WORK = "flushed after the refusal"


def trial(sites, control):  # In the control the link node is killed while it is cut off.
    sites.site("east", {"e1": ALL})
    sites.site("west", {"w1": ALL, "w2": "link"})
    sites.run("site", "pair", "east", "west")
    copied(sites, "shop")
    one, two = (f"//{sites.ip(name)}:" for name in ("w1", "w2"))
    swapped = one.join(part.replace(one, two) for part in sites.config.read_text().split(two))
    sites.config.write_text(swapped)  # Commands now try w2 first.

    # The link is down for a moment, and w2 drops off the network while it waits for east's answer.
    sites.cut_link()
    with ThreadPoolExecutor() as pool:
        command = pool.submit(sites.attempt, *FAILOVER)
        time.sleep(1.5)
        sites.drop([f"ip daddr {sites.ip('w2')}", f"meta skgid {sites.group('w2')}"], "off")
        sites.drop([f"ip daddr {sites.ip('w2')} tcp dport {sites.port + 1}"], "operator")
        sites.heal()
        is_done, reply = command.result()
    if is_done or "evacuate" not in reply:
        raise SetUpFailed(f"the failover was not refused: {reply}")

    put(sites, "east:shop", WORK)
    if control:
        sites.stop("w2")
    time.sleep(6)
    sites.heal("off")  # Its own site reaches it again before the operator's machine does.
    if not until(lambda: sites.run("show", "west:shop")["state"] == "running", 15):
        return True, "the failover was refused, and east has the flock"
    is_fenced = bool(until(lambda: sites.run("show", "east:shop")["state"] == "copy", 15))
    is_kept = until(lambda: [get(sites, "west:shop")], 5) == [WORK]
    return False, (
        f"the failover was refused, and then acted: west runs the flock; east is fenced: {is_fenced}; "
        f"the flock has east's last write: {is_kept}"
    )


main(trial)
