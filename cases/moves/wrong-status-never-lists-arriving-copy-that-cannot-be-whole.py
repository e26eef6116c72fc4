"""`status` lists as damaged an arriving copy with a chunk that neither site has, as it does an arriving flock.

In the control the flock is moved, and not copied."""

import os

from lose_chunks import lose_in
from sites_by_hand import Sites, main
from verdict import need, until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.found_pair()
    image = os.urandom(16 << 20)
    s.load("east", "shop", {"vm": image})
    need(lambda: lose_in(s.home / "e1/data", image[15_000_000:15_000_064]), 10, "the loss")
    if control:
        s.run("move", "east:shop", "west", "--disks-only")
    else:
        s.run("copy", "east:shop@one", "west", "--detach")
    need(lambda: s.status("east")["damaged"], 60, "east to find the loss")

    def is_told() -> bool:
        jobs = s.run("job", "ls", "west")["jobs"]
        return bool(s.status("west")["damaged"]) or all(job["ended"] for job in jobs)

    is_right, status = until(is_told, 40, 1), s.status("west")
    return bool(is_right), f"{status['state']}, damaged: {status['damaged']}, {status['problems']}"


main(trial)
