"""A flock that has moved, and takes minutes to arrive."""

import os

from partitioned_sites import ALL


def arrive(sites) -> tuple[str, bytes]:
    """Returns the job and the disk's content."""
    sites.site("east", {"e1": ALL})
    sites.site("west", {"w1": "catalog,link,storage", "h1": "host"})
    sites.run("site", "pair", "east", "west")
    image = os.urandom(128 << 20)
    sites.load("east", "shop", {"a": image})
    sites.run("launch", "east:shop", "--disks-only")
    sites.run("link", "cap", "east", "west", "2mbit")
    job = sites.run("move", "east:shop", "west", "--disks-only")["job"]
    return job, image


def move_slowly(sites, mib: int, source="east", destination="west") -> bytes:
    """Imports `shop` and moves it between paired sites at 1 Mbit/s. Returns the disk's content."""
    image = os.urandom(mib << 20)
    sites.load(source, "shop", {"a": image})
    sites.run("link", "cap", source, destination, "1mbit")
    sites.run("move", f"{source}:shop", destination, "--disks-only")
    return image
