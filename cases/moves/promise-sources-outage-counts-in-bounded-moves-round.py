"""`move --when complete --max-pause` of a flock that writes little goes on after its source's link node has been down during its rounds."""

# Takes 2 minutes
import os
import time

from partitioned_sites import ALL, connect
from sites_by_hand import main
from verdict import need

DOWN_S = 12, 60


def trial(s, control):  # In the control the node stays up.
    s.site("east", {"e1": ALL})
    s.site("west", {"w1": ALL})
    s.run("site", "pair", "east", "west")
    s.load("east", "shop", {"a": os.urandom(8 << 20)})
    s.run("launch", "east:shop", "--disks-only")
    s.run("link", "cap", "east", "west", "8mbit")
    flags = "--when", "complete", "--max-pause", "3s", "--detach"
    job = s.run("move", "east:shop", "west", *flags)["job"]

    def await_round(number):
        need(lambda: len(s.run("show", "east:shop")["snapshots"]) > number, 90, f"round {number}")

    await_round(1)
    for number, down_s in enumerate(DOWN_S, 2):
        disk = connect(s, "east:shop")
        disk.write(0, os.urandom((8 - number) << 20))
        disk.flush()
        disk.close()
        await_round(number)
        if not control:
            s.stop("e1")
            time.sleep(down_s)
            s.start("e1")
            need(lambda: s.run("show", "east:shop")["vms"][0]["state"] == "serving", 30, "east")
    view = need(lambda: (it := s.run("job", "show", job))["ended"] and it, 120, "its end")
    return view["state"] == "done", f"the move is {view['state']}: {view['error']}"


main(trial)
