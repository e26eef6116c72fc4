"""A node is not called drained, nor removed without --force, while a pack that it could not replay has a snapshot's only copy."""

from storage_site import main
from unread_pack import NEW, restart_with_damage, retire_and_read, store_in_second_pack
from verdict import enter_namespace, need


def is_vouched_for_by(sites, nodes):
    vouchers = sites.records("east", "backup.json")["tables"]["vouchers"]["site"]
    return len(vouchers["roster"]["members"]) == nodes and not vouchers["previous"]


def trial(sites, control):  # In the control no inode is damaged.
    image = store_in_second_pack(sites)
    for name in NEW:  # With no room for a copy. They vouch for the catalog if the old node exits.
        sites.join("east", name, "storage", more=["--capacity", "1KiB"])
    need(lambda: is_vouched_for_by(sites, 4), 60, "the new nodes to vouch")
    inodes = restart_with_damage(sites, control)

    for name in NEW:
        sites.nodes[name]["more"] = []
        sites.rejoin(name)
        sites.stop(name)
        sites.start(name)
    need(lambda: all(sites.log(name).count(" started ") == 2 for name in NEW), 60, "the new nodes")
    return retire_and_read(sites, inodes, image)


enter_namespace()
main(trial)
