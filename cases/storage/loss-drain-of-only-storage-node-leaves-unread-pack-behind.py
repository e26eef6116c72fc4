"""As loss-drain-leaves-unread-pack-behind, but the other storage nodes join only after the damage.

So the catalog depends on the damaged node meanwhile. In the control no inode is damaged."""

from storage_site import StorageSites, main
from unread_pack import NEW, restart_with_damage, retire_and_read, store_in_second_pack
from verdict import enter_namespace, need


def trial(sites: StorageSites, control: bool) -> tuple[bool, str]:
    image = store_in_second_pack(sites)
    inodes = restart_with_damage(sites, control)
    for name in NEW:
        sites.join("east", name, "storage")
    need(lambda: all(" started " in sites.log(name) for name in NEW), 60, "the new nodes")
    return retire_and_read(sites, inodes, image)


enter_namespace()
main(trial)
