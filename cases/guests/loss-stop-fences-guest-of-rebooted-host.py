"""A guest that has obeyed a `stop` stays off if its host reboots while that `stop` waits for another. It boots if the `stop` fails.

In the control the host does not reboot."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from bios_disks import await_nodes, flock_of
from hooks import status_by
from real_guests import vm
from sites_by_hand import main
from verdict import need, until

# A guest is a file. The stop hook of `b` waits to be told its exit status.
START = "#!/bin/sh\ntouch {0}/$2.on\n"
STOP = """#!/bin/sh
cd {0}
if [ $2 = b ]; then
  until [ -s exit ]; do sleep 0.1; done
  [ $(cat exit) = 0 ] || exit 1
fi
rm -f $2.on
"""


def trial(s, control):
    s.site("east", {"e": "catalog,link,storage"})
    flags = []
    for kind, text in ("start", START), ("stop", STOP), ("status", status_by("{0}/$2.on")):
        hook = s.home / kind
        hook.write_text(text.format(s.home))
        hook.chmod(0o755)
        flags += [f"--{kind}-hook", hook]
    for host in "h1", "h2":
        s.join("east", host, "host", more=flags)
    await_nodes(s)
    # So large that no host is fast enough to be given both.
    (s.home / "f.toml").write_text(flock_of(vm(s.home, "a"), vm(s.home, "b", memory="4GiB")))
    s.run("import", "f.toml", "east")
    a, b = s.run("launch", "east:f", "--disks-only")["vms"]
    need(lambda: a["host"] != b["host"], 0, "two hosts")
    is_on = (s.home / "a.on").exists

    def state():
        return s.run("show", "east:f")["vms"][0]["state"]

    def reboot():
        s.stop(a["host"])
        shutil.rmtree(s.home / a["host"] / "r")
        (s.home / "a.on").unlink(missing_ok=True)
        s.start(a["host"])
        need(lambda: state() in ("off", "serving"), 60, "the host")

    def stop_across_reboot(status: int) -> bool:
        (s.home / "exit").write_text("")
        with ThreadPoolExecutor() as pool:
            stop = pool.submit(s.attempt, "stop", "east:f", timeout=180)
            need(lambda: state() == "off", 60, "the first guest to obey")
            time.sleep(1)
            if not control:
                reboot()
            until(is_on, 5)
            (s.home / "exit").write_text(str(status))
            return stop.result()[0]

    need(lambda: not stop_across_reboot(1), 0, "the first `stop` to fail")
    if not until(is_on, 30):
        return False, "the guest stays off after a `stop` that failed"
    reboot()
    if not until(is_on, 30):
        return False, "a reboot after a `stop` that failed leaves the guest off"
    need(lambda: stop_across_reboot(0), 0, "the second `stop` to succeed")
    return not is_on(), f"`stop` succeeded, and the guest is {'on' if is_on() else 'off'}"


main(trial)
