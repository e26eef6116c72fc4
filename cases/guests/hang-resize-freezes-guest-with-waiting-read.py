"""Growing a disk does not freeze a guest that has one read of it waiting for a lost block.

The guest keeps logging to its root disk. The control loses no block.
"""

import time

from cluster import cluster, noise
from lose_chunks import lose
from real_guests import console, kill_qemus, load, shown, vm
from two_sites import attempt
from verdict import CONTROL, conclude, need, until

READ_ONE = "echo READING; dd if=/dev/vdb of=/dev/null bs=4k skip=1024 count=1 iflag=direct"


def check() -> tuple[bool, str]:
    with cluster("--nodes", 3, "--hosts", 1, "--link-nodes", 1) as c:
        data = noise(c.scratch / "data.raw", 8)
        disk = f'{{ name = "data", image = "{data}" }}'
        load(c, "east", "f", vm(c.scratch, "a", "flock=write", script=READ_ONE, disks=disk))
        need(lambda: c.run("status", "east")["healthy"], 60, "three copies")
        if not CONTROL:
            needle = data.read_bytes()[4 << 20 :][100:200]
            need(lambda: lose(c, "east", needle) == 3, 0, "the block's loss")
        c.run("launch", "east:f")
        log = console(c, "east:f", "a")

        def goes_on() -> bool:
            before = log().count("FLOCK-WROTE")
            return bool(until(lambda: log().count("FLOCK-WROTE") > before + 5, 30))

        need(lambda: "READING" in log(), 120, "the guest's read")
        time.sleep(5)
        need(goes_on, 0, "the guest to work beside that read")
        _, error = attempt(c, "disk", "resize", "east:f", "a", "data", "16MiB", timeout=75)
        is_alive, view = goes_on(), shown(c, "east:f", "a")
        kill_qemus(c)
        return is_alive, (
            f"the guest {'runs on' if is_alive else 'is FROZEN'}, and shows as {view['state']} "
            f"with error {view['error']}; the resize: {(error or 'done')[-60:]}"
        )


conclude(check)
