"""`stop --timeout` fails in time, and boots the other guests again, if the agent restarts during it beside a QEMU that is held up.

In the control the agent does not restart."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from bios_disks import await_nodes, flock_of
from real_guests import console, killing_qemus, qemus, shown, vm
from sites_by_hand import main
from verdict import need, until


def trial(s, control):
    def state(name):
        return shown(s, "east:f", name)["state"]

    s.site("east", {"e": "catalog,link,storage", "h": "host"})
    web = vm(s.home, "web", more='after = ["db"]')
    (s.home / "f.toml").write_text(flock_of(vm(s.home, "db"), web))
    s.run("import", "f.toml", "east")
    s.run("launch", "east:f", "--vm", "db")
    [db] = qemus(s, b"virtio-blk")
    s.run("launch", "east:f")
    need(lambda: "FLOCK-READY" in console(s, "east:f", "web")(), 120, "web")
    s.stop("h"), s.start("h")  # The kernel hangs up on a paused process that loses its parent.
    need(lambda: state("db") == state("web") == "running", 60, "the agent")
    await_nodes(s)
    os.kill(db, signal.SIGSTOP)
    with ThreadPoolExecutor() as pool:
        stop = pool.submit(s.attempt, "stop", "east:f", "--timeout", "20s", timeout=100)
        need(lambda: state("web") == "off", 15, "web to obey")
        time.sleep(1)
        if not control:
            s.stop("h"), s.start("h")
        _, said = stop.result()
    is_back = until(lambda: state("web") == "running", 10)
    return is_back and said != "no answer in time", f"stop: {said}; web is {state('web')}"


main(killing_qemus(trial))
