"""After a catalog restore, a schedule does not replace the standby's copies of work that the restore lost with copies of the older state."""

import time
from contextlib import suppress

from partitioned_sites import put, text_of
from sites_by_hand import main
from verdict import SetUpFailed, until


def trial(sites, control):
    sites.found_pair()
    sites.load("east", "shop", {"a": bytes(1 << 20)})
    sites.run("launch", "east:shop", "--disks-only")
    put(sites, "east:shop", "monday")
    sites.run("stop", "east:shop")
    sites.run("protect", "east:shop", "west", "--every", "2s")  # With the default --keep rules.

    def newest():
        return text_of(
            sites.export(f"west:shop@{sites.run('show', 'west:shop')['protection']['snapshot']}")[
                "a"
            ]
        )

    if not until(
        lambda: (sites.run("show", "west:shop").get("protection") or {}).get("snapshot"), 30
    ):
        raise SetUpFailed("no copy arrived")
    if not control:
        sites.run("site", "backup", "east", "backup.json")
    sites.run("launch", "east:shop", "--disks-only")
    put(sites, "east:shop", "tuesday")
    sites.run("stop", "east:shop")
    if not until(lambda: newest() == "tuesday", 30):
        raise SetUpFailed("the standby did not get the new work")
    if control:
        sites.run("site", "backup", "east", "backup.json")
    sites.restart_restored("e1", "backup.json")
    time.sleep(6)
    print("three intervals later the standby's newest copy holds", newest())
    time.sleep(30)  # Nobody launches the flock, or runs gc.
    print(sites.status("east")["problems"], sites.run("show", "east:shop")["protection"])
    held = set()
    for snapshot in sites.run("show", "west:shop")["snapshots"]:
        with suppress(RuntimeError):  # It is arriving, or has just been pruned.
            held.add(text_of(sites.export(f"west:shop@{snapshot['name']}")["a"]))
    return (
        "tuesday" in held,
        f"18 intervals after the restore, the standby's snapshots hold {sorted(held)}",
    )


main(trial)
