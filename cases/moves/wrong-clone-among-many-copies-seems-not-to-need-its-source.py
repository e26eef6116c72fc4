"""A copy says that VMs depend on its source soon after a clone is launched from it, even among 100 transfers.

In the control it is the only one."""

import os
from concurrent.futures import ThreadPoolExecutor

from sites_by_hand import main
from verdict import need, until


def trial(s, control):
    def copy(flock: str, mib: int = 1) -> str:
        s.load("east", flock, {"a": os.urandom(mib << 20)})
        job = s.run("copy", f"east:{flock}@one", "west", "--detach")["job"]
        need(lambda: s.run("job", "show", job)["offered"], 60, "the offer")
        return job

    s.found_pair()
    s.run("link", "cap", "east", "west", "1mbit")
    for site in "east", "west":
        s.run("job", "limits", site, "--copies", 100)
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(copy, [f"other{number}" for number in range(0 if control else 99)]))
    job = copy("shop", 16)
    s.run("launch", "west:shop@one", "--as", "clone", "--disks-only")
    says_so = until(lambda: s.run("job", "show", job)["depends_on_source"], 10)
    return bool(says_so), f"the job is {s.run('job', 'show', job)}"


main(trial)
