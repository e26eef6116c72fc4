"""A site whose only storage node, `old`, cannot open the pack with a snapshot's only copy, and is then drained."""

import os

from damaged_inodes import start_with_flipped_bits
from storage_site import StorageSites
from verdict import until

NEW = ["n1", "n2", "n3"]


def store_in_second_pack(sites: StorageSites) -> dict[str, bytes]:
    """Returns the image of east:f@one."""
    sites.mount_disk("old", 512)
    sites.site("east", {"c": "catalog,link", "old": "storage"})
    sites.load("east", "earlier", {"vm": os.urandom(1 << 20)})
    sites.stop("old")
    sites.start("old")  # Each run writes a pack of its own.
    sites.settle("east")
    image = {"vm": os.urandom(2 << 20)}
    sites.load("east", "f", image)
    return image


def restart_with_damage(sites: StorageSites, control: bool) -> list[int]:
    """Returns the damaged inodes. The control has none."""
    sites.stop("old")
    inodes = [] if control else [max(sites.data("old").glob("store/packs/*")).stat().st_ino]
    start_with_flipped_bits(sites, "old", inodes)
    until(lambda: sites.exit_status("old") or sites.log("old").count(" started ") == 3, 60)
    return inodes


def retire_and_read(
    sites: StorageSites, inodes: list[int], image: dict[str, bytes]
) -> tuple[bool, str]:
    drained, said = sites.attempt("node", "drain", "east", "old", "--wait", timeout=45)
    removed = drained and sites.attempt("node", "remove", "east", "old")[0]
    state = sites.status("east")["state"]

    sites.stop("old")
    start_with_flipped_bits(sites, "old", inodes)
    is_kept = bool(until(lambda: sites.export("east:f@one") == image, 30, 2))
    return is_kept, (
        f"drained: {drained or said}, removed: {removed}, status: {state}; "
        f"with the inode mended: {sites.attempt('verify', 'east:f@one')[1]}"
    )
