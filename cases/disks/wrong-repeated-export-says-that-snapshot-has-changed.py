"""An export of a running flock that is repeated under its request id gives the snapshot that the first one took.

In between the guest only reads, and the flock is stopped. With --control it reads nothing."""

from cluster import cluster, noise, same_image
from nbd import Disk
from verdict import CONTROL, conclude


def check():
    with cluster("--nodes", 3, "--hosts", 1, "--link-nodes", 1) as c:
        image = noise(c.scratch / "d.raw", 8)
        c.load("east", "shop", {"db": {"d": image}}, "first")
        c.run("launch", "east:shop", "--disks-only")
        c.run("export", "east:shop", c.scratch / "one", "--request-id", "night-1")
        disk = Disk(c.disks("east:shop")[0])
        for offset in [] if CONTROL else range(0, 8 << 20, 128 << 10):
            disk.read(offset, 64 << 10)
        disk.close()
        c.run("stop", "east:shop")
        try:
            c.run("export", "east:shop", c.scratch / "two", "--request-id", "night-1")
        except RuntimeError as error:
            return False, f"nothing was written, but the repeat failed: {error}"
        return same_image(image, c.scratch / "two/db/d.raw"), "the repeat gave an image"


conclude(check)
