"""`move --when complete --max-pause` goes on if the link is cut for a few seconds while its last changes, which fit the bound, are crossing."""

import os
import time

from client_tools import finish, start
from cluster import cluster
from hooks import set_hooks
from two_sites import get
from verdict import CONTROL, conclude, need

# The guest's last writes need 2.5 s of the link.
STOP = '#!/bin/sh\nexec qemu-io -f raw -c "write -s {} 0 {}" "$3"\n'
# The link is back when the bound and its 2 s of slack run out.
CUT_S = 5


def check():
    with cluster("--nodes", 3, "--hosts", 1, "--rtt", "10ms", "--link", "10mbit") as c:
        image, last = c.scratch / "image", c.scratch / "last"
        image.write_bytes(os.urandom(4096).ljust(8 << 20, b"\0"))
        c.load("east", "shop", {"a": {"d": image}}, "base")
        last.write_bytes(written := os.urandom(3 << 20))
        (node,) = c.nodes("east", "host")
        set_hooks(c, node, stop=STOP.format(last, len(written)))
        c.run("launch", "east:shop", "--disks-only")
        before = c.link_bytes()

        def is_crossing():
            return c.link_bytes() > before + (600 << 10)

        def begin():
            # On a busy machine the rounds may be too slow for the guest to be stopped at all.
            move = start(c, "move", "east:shop", "west", "--when", "complete", "--max-pause", "5s")
            need(lambda: is_crossing() or move.poll() is not None, 300, "the move", 0.02)
            return is_crossing() and move

        move = need(begin, 300, "the last changes")
        if not CONTROL:
            c.dev("link", "cut")
            time.sleep(CUT_S)
            c.dev("link", "heal")
        status, said = finish(move, 300)
        if status:
            return False, f"the move failed: {said['error']}"
        return get(c, "west:shop", len(written)) == written, f"down for {said['downtime_s']:.1f} s"


conclude(check)
