"""`stop --force --timeout` does not boot a hooked guest that obeyed it, if a reader has its disk open and another host is frozen.

In the control there is no reader."""

import signal
import time

from bios_disks import await_nodes, flock_of
from hooked_guest import START, STATUS, STOP
from nbd import Disk
from real_guests import killing_qemus, qemus, tiny, vm
from sites_by_hand import main
from verdict import need


def trial(s, control):
    s.site("east", {"e": "catalog,link,storage"})
    for host in "h1", "h2":
        flags = []
        for kind, text in ("start", START), ("stop", STOP), ("status", STATUS):
            hook = s.home / f"{host}.{kind}"
            hook.write_text(text.format(s.home, tiny()))
            hook.chmod(0o755)
            flags += [f"--{kind}-hook", hook]
        s.join("east", host, "host", more=flags)
    await_nodes(s)
    # So large that no host is fast enough to be given both.
    large = vm(s.home, "b", memory="4GiB")
    (s.home / "f.toml").write_text(flock_of(vm(s.home, "a"), large))
    s.run("import", "f.toml", "east")
    a, b = s.run("launch", "east:f", "--disks-only")["vms"]
    need(lambda: a["host"] != b["host"], 0, "two hosts")
    need(lambda: "FLOCK-READY" in (s.home / f"{a['host']}.log").read_text(), 120, "the guest")
    time.sleep(2)
    [first] = qemus(s, f"{a['host']}.pid".encode())
    reader = Disk(a["disks"][0]["nbd_uri"])
    if control:
        reader.close()
    s.signal(b["host"], signal.SIGSTOP)
    s.run("stop", "east:f", "--force", "--timeout", "5s")
    need(lambda: first not in qemus(s), 30, "the guest to obey")
    time.sleep(3)
    left = qemus(s, f"{a['host']}.pid".encode())
    return not left, f"the flock is stopped; new QEMUs of the guest that obeyed: {len(left)}"


main(killing_qemus(trial))
