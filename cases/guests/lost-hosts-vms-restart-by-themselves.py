# Takes 2 minutes
"""With `--restart-after`, the VMs of a host that is dead, paused or cut off, or of a lost rack, are served by another host.

Each restart comes no sooner than the setting, keeps every acknowledged write, is audited and runs the arrival hook.
The old host confirms nothing more. A schedule keeps taking the flock's lock meanwhile. It prints how long each restart took."""

import signal
import time

from lost_hosts import AFTER_S, Served, arrivals, await_nodes, found, restarts
from partitioned_sites import PartitionedSites, main
from verdict import until


def trial(s: PartitionedSites, control: bool) -> tuple[bool, str]:
    found(s, stores="abc", hosts="aabbcc")
    s.run("site", "set", "east", "--restart-after", f"{AFTER_S}s")
    flock = Served(s, "shop")
    s.run("protect", flock.name, "--every", "1s", *flock.flags)
    took, hosts = {}, []
    for fault in "dead", "paused", "cut off", "rack":
        old = flock.host
        gone = [it for it in s.nodes if s.nodes[it]["more"] == s.nodes[old]["more"]]
        gone = gone if fault == "rack" else [old]
        began = time.monotonic()
        if fault == "paused":
            s.signal(old, signal.SIGSTOP)
        elif fault == "cut off":
            s.cut([old], [it for it in s.nodes if it != old])
        else:
            s.stop(*gone)
        if not flock.await_restart():
            return False, f"{fault}: the VM is still {flock.shown()}"
        took[fault] = round(time.monotonic() - began, 1)
        hosts.append(flock.host)

        if fault == "paused":
            s.signal(old, signal.SIGCONT)
        elif fault == "cut off":
            s.heal()
        else:
            for node in gone:
                s.start(node)
        if lost := flock.lost_writes():
            return False, f"{fault}: the writes {lost} are lost"
        flock.begin()
        await_nodes(s)

    routed = [f"{host} acme/shop a" for host in hosts]
    if not until(lambda: arrivals(s) == routed, 30):
        return False, f"the VM went to {hosts}, but the hooks say {arrivals(s)}"
    audited = [(it["path"], it["outcome"]) for it in restarts(s)]
    if audited != [("/v1/flocks/shop/restart", "ok")] * 4:
        return False, f"the audit log has {audited}"
    s.run("snapshot", f"{flock.name}@after", *flock.flags)
    saw = f"seconds until served, with a setting of {AFTER_S}: {took}"
    return min(took.values()) >= AFTER_S, saw


main(trial)
