"""A BIOS guest whose root disk is its second boots once the link heals, if the link was cut as it was launched."""

import os
import time

from bios_disks import launch_across_cut
from client_tools import SMALL, finish
from cluster import cluster
from real_guests import console, shown
from verdict import CONTROL, conclude, until

# mov dx, 0x3f8; for each letter: mov al, letter; out dx, al; then halt for ever.
CODE = b"\xba\xf8\x03" + b"".join(b"\xb0%c\xee" % it for it in b"BOOTED\n") + b"\xfa\xf4\xeb\xfd"
CUT_S = 4 if CONTROL else 20
FLOCK = """name = "f"
[[vm]]
name = "big"
memory = "64MiB"
disks = [{ name = "root", image = "big.raw" }]
[[vm]]
name = "web"
memory = "64MiB"
disks = [{ name = "data", image = "data.raw" }, { name = "root", image = "root.raw" }]
"""


def check():  # In the control the cut is shorter than 10 s.
    with cluster(*SMALL) as c:
        root = (CODE.ljust(510, b"\0") + b"\x55\xaa").ljust(8 << 20, b"\0")
        (c.scratch / "root.raw").write_bytes(root)
        (c.scratch / "data.raw").write_bytes(bytes(1024) + os.urandom((8 << 20) - 1024))
        (c.scratch / "big.raw").write_bytes(os.urandom(16 << 20))
        job, launch = launch_across_cut(c, FLOCK)
        time.sleep(CUT_S)
        c.dev("link", "heal")
        status, reply = finish(launch)
        if status:
            return True, f"the launch was refused: {reply}"
        c.run("link", "cap", "east", "west", "off")
        c.run("job", "wait", job, timeout=90)
        log = console(c, "west:g", "web")
        has_booted, web = until(lambda: "BOOTED" in log(), 30), shown(c, "west:g", "web")
        return has_booted, (
            f"with all its data there it has {'' if has_booted else 'not '}booted; "
            f"`show` says {web['state']}, error {web['error']}"
        )


conclude(check)
