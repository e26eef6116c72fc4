"""A full storage node whose file system is grown has room again, or says that it needs a restart. Needs a mount namespace."""

import os
import subprocess
import time

from sites_by_hand import main
from small_disks import own_disk, unmounting
from verdict import (
    SetUpFailed,
    enter_namespace,
)

ALL = "catalog,link,storage,host"

enter_namespace()


def trial(sites, control):
    disks = [own_disk(sites, name, 32) for name in ("s1", "s2", "s3")]
    sites.site(
        "east", {"e1": "catalog,link,host", "s1": "storage", "s2": "storage", "s3": "storage"}
    )
    image = {"a": os.urandom(40 << 20)}
    try:
        sites.load("east", "shop", image)
        raise SetUpFailed("the import fitted")
    except RuntimeError as error:
        print("before:", error)
    for disk in disks:
        subprocess.run(["mount", "-o", "remount,size=256m", disk], check=True)
    if control:
        for name in ("s1", "s2", "s3"):
            sites.stop(name), sites.start(name)
        sites.settle("east")
    time.sleep(15)
    status = sites.status("east")
    try:
        sites.load("east", "shop", image)
    except RuntimeError as error:
        return (
            False,
            f"with each disk grown from 32 to 256 MiB, status has {status['capacity_bytes'] >> 20} MiB in all, and: {error}",
        )
    return True, "the import fitted on the grown disks"


main(unmounting(trial))
