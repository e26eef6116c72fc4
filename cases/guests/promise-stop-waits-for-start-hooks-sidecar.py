"""After an agent's restart, `stop` works for a guest that has dialled, written and ended, also if an idle reader connected during the start hook."""

import time

import other_hypervisor
from other_hypervisor import boots, hung_up_on, stop_all
from verdict import CONTROL, conclude

# A monitoring daemon, which reads the disk once and keeps its connection. In the control it dials after the hook.
other_hypervisor.HYPERVISOR = other_hypervisor.HYPERVISOR.replace(
    'first = write(b"none"); ',
    f"""first = write(b"none")
monitor = "import sys, time, nbd; time.sleep({3 * CONTROL}); d = nbd.Disk(sys.argv[1]); d.read(0, 512); print(); time.sleep(300)"
it = subprocess.Popen([sys.executable, "-uc", monitor, uri], stdout=subprocess.PIPE, start_new_session=True)
open("monitor.pid", "w").write(str(it.pid))
{CONTROL} or it.stdout.readline()
""",
)


def check():
    with hung_up_on(["plain"], restarts=False) as c:
        time.sleep(5)
        (host,) = c.nodes("east", "host")
        c.kill(host)
        c.dev("start", host["name"])
        time.sleep(3)
        errors = stop_all(c, ["plain"], "--timeout", "20s") and stop_all(
            c, ["plain"], "--timeout", "20s"
        )
        is_on = (c.scratch / "plain.pid").exists()
        return (
            not errors,
            f"the guest runs: {is_on}; boots: {boots(c, 'plain')}; second stop: {errors}",
        )


conclude(check)
