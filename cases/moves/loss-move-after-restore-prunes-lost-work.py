"""Until `gc` is run at a restored site, no schedule prunes the standby's copies of work that the restore lost, also if the flock moves."""

import time
from contextlib import suppress

from partitioned_sites import put, text_of
from sites_by_hand import main
from verdict import need, until


def trial(sites, control):
    sites.found_pair()
    sites.load("east", "shop", {"a": bytes(1 << 20)})

    def work(text):
        sites.run("launch", "east:shop", "--disks-only")
        put(sites, "east:shop", text)
        sites.run("stop", "east:shop")

    def held():
        texts = set()
        for snapshot in sites.run("show", "west:shop")["snapshots"]:
            with suppress(RuntimeError):  # It is arriving, or has just been pruned.
                texts.add(text_of(sites.export(f"west:shop@{snapshot['name']}")["a"]))
        return texts

    work("monday")
    sites.run("protect", "east:shop", "west", "--every", "2s", "--keep-last", 3)
    need(lambda: "monday" in held(), 30, "the first copy")
    sites.run("site", "backup", "east", "backup.json")
    work("tuesday")
    need(lambda: "tuesday" in held(), 30, "the copy of the new work")
    sites.restart_restored("e1", "backup.json")
    time.sleep(12)
    before = held()
    if not control:
        sites.run("move", "east:shop", "west", "--disks-only")
    time.sleep(12)  # Nobody runs gc.
    after = held()
    if "tuesday" not in after:
        return False, f"west's snapshots held {sorted(before)}, and now hold {sorted(after)}"
    sites.run("gc", "east")
    return until(lambda: held() == {"monday"}, 90), f"after `gc` they hold {sorted(held())}"


main(trial)
