"""A catalog whose voters were restarted for a failed fsync keeps its snapshots through the machines' next reboot.

Needs root and loop devices. The voter's ext4 disk is in a thin pool (a tmpfs), which fills and is then grown.
With --three, three voters share the pool. The control mounts the disks afresh at the restart, as a reboot would.
"""

import os
import subprocess
import sys

from sites_by_hand import main
from small_disks import shrink_to_contents
from verdict import enter_namespace, need, shell, until

VOTERS = ["c1", "c2", "c3"] if "--three" in sys.argv else ["c1"]
TURNS = 8  # It depends on which pages the failed write held.


def trial(sites, control):
    def restart(remount):
        sites.stop(*VOTERS)
        for name in VOTERS:
            if remount:
                shell("umount", disks[name])
                shell("mount", "-o", "loop", pool / name, disks[name])
            sites.start(name)

    def fill_and_grow_the_pool():
        def exited():
            return [name for name in VOTERS if sites.exit_status(name) is not None]

        for data in disks.values():
            shell("sync", "-f", data)
            shell("fstrim", data)
        shrink_to_contents(pool)
        need(
            lambda: not sites.attempt("snapshot", "east:shop", timeout=2)[0] and exited(),
            30,
            "a failed sync",
            0,
        )
        shell("mount", "-o", "remount,size=1g", pool)
        return exited()

    def snapshots():
        return [it["name"] for it in sites.run("show", "east:shop", timeout=10)["snapshots"]]

    pool, disks = sites.home / "pool", {name: sites.home / name / "data" for name in VOTERS}
    try:
        pool.mkdir()
        shell("mount", "-t", "tmpfs", "-o", "size=1g", "tmpfs", pool)
        for name, data in disks.items():
            data.mkdir(parents=True)
            shell("fallocate", "-l", "128M", pool / name)
            options = "nodiscard,lazy_itable_init=0,lazy_journal_init=0"
            shell("mkfs.ext4", "-q", "-b4096", "-E", options, pool / name)
            shell("fallocate", "-l", "128M", pool / name)  # So that only free space will be thin.
            shell("mount", "-o", "loop", pool / name, data)
        sites.site("east", {**dict.fromkeys(VOTERS, "catalog,link"), "s1": "storage"})
        need(lambda: sites.voters("c1") == VOTERS, 30, "the voters")
        sites.load("east", "shop", {f"vm{n}": os.urandom(4096) for n in range(60)})
        for turn in range(1, TURNS + 1):
            exited = fill_and_grow_the_pool()
            restart(remount=control)  # As systemd does by itself.
            known = need(snapshots, 40, "the catalog after the restart")
            restart(remount=True)  # A clean reboot.
            if not set(known) <= set(found := until(snapshots, 25) or []):
                aside = [file.name for file in sites.home.glob("*/data/catalog/catalog.[du]*")]
                return False, (
                    f"in turn {turn} a sync failed on {exited}; after the reboot the site lists "
                    f"{len(found)} of its {len(known)} snapshots, and has set aside {aside}"
                )
        return True, f"every snapshot outlived {TURNS} failed syncs"
    finally:
        sites.stop(*sites.nodes)
        for mount in [*disks.values(), pool]:
            subprocess.run(["umount", "-l", mount], capture_output=True)


enter_namespace(own_network=False)
main(trial)
