"""A storage node with one flipped bit in one pack's inode starts, and gets that pack's chunks from its peers."""

from cluster import noise
from damaged_inodes import rejoins, start_with_flipped_bits
from storage_site import main
from verdict import SetUpFailed, enter_namespace, until


def trial(sites, control):
    sites.mount_disk("s3", 256)
    sites.site("east", {"s1": "catalog,link,storage", "s2": "storage", "s3": "storage"})
    if not sites.try_import("f", noise(sites.home / "image", 4))[0]:
        raise SetUpFailed("the import failed")
    sites.settle("east")
    sites.stop("s3")
    packs = sites.data("s3") / "store/packs"
    damaged = min(packs.iterdir())
    start_with_flipped_bits(sites, "s3", [] if control else [damaged.stat().st_ino])
    is_back, saw = rejoins(sites, "s3")

    def has_a_copy():
        return sum(p.stat().st_size for p in packs.iterdir() if control or p != damaged) > 4 << 20

    if is_back and not until(has_a_copy, 60):
        return False, f"{saw}, but the node has not copied the chunks"
    return is_back, saw


enter_namespace()
main(trial)
