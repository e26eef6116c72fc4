"""After an agent's restart, `stop` waits for a slow guest behind a relay, also if a reader from before the restart exits meanwhile."""

import subprocess
import threading
import time

from other_hypervisor import hung_up_on, judge_stops
from two_sites import uri
from verdict import CONTROL, conclude, need

FLOCK = "slow-relayed"


def check():
    with hung_up_on([FLOCK], restarts=False) as c:
        words = ["qemu-io", "-r", "-f", "raw", uri(c, f"east:{FLOCK}")]
        with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as reader:
            reader.stdout.read(8)  # Its prompt. It never dials the next agent.
            (host,) = c.nodes("east", "host")
            c.kill(host)
            c.dev("start", host["name"])
            need(lambda: c.run("show", f"east:{FLOCK}")["vms"][0]["state"] == "serving", 60, "it")
            if CONTROL:  # It exits before the `stop`.
                reader.stdin.close()
            time.sleep(5)
            if not CONTROL:
                threading.Timer(2, reader.stdin.close).start()
            return judge_stops(c, [FLOCK])


conclude(check)
