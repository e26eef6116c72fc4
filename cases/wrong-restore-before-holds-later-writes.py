# Expected to fail: see the README's known issues.
"""`restore --before T` restores no write that was sent after T, also if a snapshot's cut was held up at T."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from datetime import UTC, datetime

from cluster import uris
from nbd import Disk
from sites_by_hand import main


def trial(s, control):  # In the control the host is not paused.
    s.site("east", {"e1": "catalog,link,storage", "h1": "host"})
    s.load("east", "shop", {"a": os.urandom(1 << 20)})
    for attempt in range(3 if control else 10):
        uri = uris(s.run("launch", "east:shop", "--disks-only"))["a", "root"]
        with closing(Disk(uri)) as disk, ThreadPoolExecutor() as pool:
            disk.write(0, os.urandom(4096))
            if not control:
                s.signal("h1", signal.SIGSTOP)
            cut = pool.submit(s.run, "snapshot", f"east:shop@s{attempt}")
            time.sleep(0.7)
            moment, mistake = datetime.now(UTC).isoformat(), os.urandom(4096)
            time.sleep(1.5)
            write = pool.submit(disk.write, 0, mistake)
            time.sleep(0.1)
            s.signal("h1", signal.SIGCONT)
            cut.result(), write.result()
        s.run("stop", "east:shop")
        restored = s.run("restore", "east:shop", "--before", moment)["snapshot"]
        if s.export("east:shop")["a"].startswith(mistake):
            return False, f"it restored {restored}, with a write that was sent 1.5 s after the time"
    return True, "no restore held a later write"


main(trial)
