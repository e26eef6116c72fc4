# Expected to fail: see the known issues in the README.
"""Guests of a flock that is arriving go on reading while one site runs 0.5.0 and the other has been upgraded."""

import time

from cluster import binary, old_release
from partitioned_sites import connect
from sites_by_hand import main
from slow_arrival import arrive

MIB = 1 << 20
OLD = old_release("5c4d54e")


def trial(sites, control):
    job, image = arrive(sites)
    sites.stop("w1")  # West's only link node is upgraded, or in the control only restarted.
    sites.start("w1", OLD if control else binary())
    time.sleep(6)

    def read(offset, timeout):
        try:
            return (
                connect(sites, "west:shop", timeout).read(offset, 4096)
                == image[offset : offset + 4096]
            )
        except TimeoutError:
            return None

    answered = read(100 * MIB, 40)
    print("the job's error:", sites.run("job", "show", job)["error"])
    if answered:
        return True, "the read was answered"
    for name in ("e1", "w1", "h1"):
        sites.stop(name)
        sites.start(name, binary())
    time.sleep(6)
    return (
        False,
        f"a read of a block that had not arrived waited for 40 s; once all nodes were upgraded it was answered: {read(100 * MIB, 30)}",
    )


main(trial, OLD)
