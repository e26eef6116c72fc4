"""A voter with one flipped bit in the inode of its catalog's file starts, and copies the catalog from the others."""

from damaged_inodes import rejoins, start_with_flipped_bits
from storage_site import main
from verdict import enter_namespace, need


def trial(sites, control):
    sites.mount_disk("c3", 256)
    sites.site("east", {"c1": "catalog,link,storage", "c2": "catalog", "c3": "catalog"})
    need(lambda: len(sites.voters("c1")) == 3, 60, "three voters")
    sites.stop("c3")
    need(lambda: not sites.status("east")["healthy"], 60, "the voter to count as down")
    inode = (sites.data("c3") / "catalog/catalog.redb").stat().st_ino
    start_with_flipped_bits(sites, "c3", [] if control else [inode])
    return rejoins(sites, "c3")


enter_namespace()
main(trial)
