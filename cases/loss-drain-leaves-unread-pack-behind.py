"""A node is not called drained, nor removed without --force, while a pack that it could not replay has a snapshot's only copy."""

import os

from damaged_inodes import start_with_flipped_bits
from storage_site import main
from verdict import enter_namespace, need, until

NEW = ["n1", "n2", "n3"]


def is_vouched_for_by(sites, nodes):
    vouchers = sites.records("east", "backup.json")["tables"]["vouchers"]["site"]
    return len(vouchers["roster"]["members"]) == nodes and not vouchers["previous"]


def trial(sites, control):  # In the control no inode is damaged.
    sites.mount_disk("old", 512)
    sites.site("east", {"c": "catalog,link", "old": "storage"})
    sites.load("east", "earlier", {"vm": os.urandom(1 << 20)})
    sites.stop("old")
    sites.start("old")  # Each run writes a pack of its own.
    sites.settle("east")
    image = {"vm": os.urandom(2 << 20)}
    sites.load("east", "f", image)
    for name in NEW:  # With no room for a copy. They vouch for the catalog if the old node exits.
        sites.join("east", name, "storage", more=["--capacity", "1KiB"])
    need(lambda: is_vouched_for_by(sites, 4), 60, "the new nodes to vouch")
    sites.stop("old")
    inodes = [] if control else [max(sites.data("old").glob("store/packs/*")).stat().st_ino]
    start_with_flipped_bits(sites, "old", inodes)
    until(lambda: sites.exit_status("old") or sites.log("old").count(" started ") == 3, 60)

    for name in NEW:
        sites.nodes[name]["more"] = []
        sites.rejoin(name)
        sites.stop(name)
        sites.start(name)
    need(lambda: all(sites.log(name).count(" started ") == 2 for name in NEW), 60, "the new nodes")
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


enter_namespace()
main(trial)
