"""A copy that was under way when its source lost its catalog goes on after the restore, since the source still has every chunk."""

import os
import sys
import time

from partitioned_sites import main
from verdict import SetUpFailed, until

FLOCKS = ["f1", "f2", "f3", "f4"]
DOWN = float(os.environ.get("DOWN", 15))
SILENT = "--refusing" not in sys.argv


def trial(sites, control):  # In the control the source is down as long, but keeps its catalog.
    sites.found_pair()
    for flock in FLOCKS:
        sites.load("east", flock, {"a": os.urandom(1 << 20)})
    sites.run("link", "cap", "east", "west", "1mbit")
    sites.run("site", "backup", "east", "backup.json")
    images = {flock: os.urandom(8 << 20) for flock in FLOCKS}
    for flock, image in images.items():
        sites.load("east", flock, {"a": image}, "two", "--update")
    for flock in FLOCKS:
        sites.run("copy", f"east:{flock}@two", "west", "--detach")
        time.sleep(1.3)  # Each copy asks every 5 s, at a phase of its own.

    def there():
        return sites.run("job", "ls", "west")["jobs"]

    if not until(lambda: [job["state"] for job in there()] == ["running"] * len(FLOCKS), 20):
        raise SetUpFailed(f"the copies are not all under way: {there()}")
    if SILENT:  # The machine is off, so nothing refuses connections.
        sites.cut_link()
    sites.stop("e1")
    time.sleep(DOWN)
    if not control:
        sites.restore("e1", "backup.json")
    sites.start("e1")
    if SILENT:
        sites.heal()
    until(lambda: sites.status("east"), 30)
    sites.run("link", "cap", "east", "west", "200mbit")
    until(lambda: all(job["ended"] for job in there()), 60, pause=0.5)
    state = "done" if control else "unknown"  # The restored source has no outcome to tell.
    failed = [job["error"] for job in there() if job["state"] != state or job["bytes_remaining"]]
    if failed:
        return False, f"{len(failed)} of {len(FLOCKS)} copies were ended at west: {failed[0]}"
    return all(
        sites.export(f"west:{f}@two")["a"] == images[f] for f in FLOCKS
    ), "every copy finished"


main(trial)
