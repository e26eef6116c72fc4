"""After the stop hook has asked a guest to shut down, `move` waits for it, also if it has yet to dial a restarted agent."""

from hooked_guest import hooked_guest, judge_move
from verdict import CONTROL, conclude, need

# The file stays in the guest's cache until it shuts down.
SCRIPT = """until [ -n "$(pidof dd)" ]; do sleep 0.1; done
echo 0 > /proc/sys/vm/dirty_writeback_centisecs
echo "FOUND [$(cat /mnt/order)]" > /dev/console
echo paid > /mnt/order; echo WRITTEN > /dev/console"""


def check():
    with hooked_guest(SCRIPT) as c:
        if not CONTROL:
            host = c.nodes("east", "host")[0]
            c.kill(host)
            c.dev("start", host["name"])
            need(lambda: c.run("show", "east:f")["vms"][0]["state"] == "serving", 60, "the agent")
        return judge_move(c)


conclude(check)
