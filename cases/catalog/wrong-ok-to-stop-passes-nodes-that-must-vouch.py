"""A site goes on working after each stop that `ok-to-stop` has allowed.

Three old storage nodes are replaced by three new ones. Each is drained, and is switched off if
`ok-to-stop` passes. The control leaves the last of them running.
"""

import os
import signal
import time

from cluster import uris
from nbd import Disk, NbdError
from sites_by_hand import Sites, main

OLD, NEW = ["old1", "old2", "old3"], ["new1", "new2", "new3"]


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    sites.found("east", "e1", "catalog,link,host")
    for number, name in enumerate(OLD + NEW):
        sites.join("east", name, "storage", more=["--rack", f"r{number % 3}"])
    sites.settle("east")
    sites.load("east", "shop", {"a": os.urandom(4 << 20)})
    disk = Disk(uris(sites.run("launch", "east:shop", "--disks-only"))["a", "root"], timeout=30)
    for name in OLD:
        sites.run("node", "drain", "east", name, "--wait")
    stopped = []
    for name in OLD[:2] if control else OLD:
        is_safe, answer = sites.attempt("node", "ok-to-stop", "east", name)
        print(answer)
        if is_safe:
            sites.stop(name, how=signal.SIGTERM)
            stopped.append(name)
        time.sleep(8)
    failures = []
    try:
        disk.write(0, os.urandom(4096))
        disk.flush()
    except (OSError, NbdError) as error:
        failures.append(f"a guest's write: {error}")
    for words in [("snapshot", "east:shop"), *(("node", "remove", "east", n) for n in stopped[:1])]:
        worked, answer = sites.attempt(*words, timeout=40)
        if not worked:
            failures.append(f"{' '.join(words)}: {answer}")
    problems = sites.status("east")["problems"]
    return not failures, f"`ok-to-stop` passed {stopped}; failures {failures}; status {problems}"


main(trial)
