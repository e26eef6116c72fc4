"""`node remove` without --force does not forget the last nodes that hold a disk's flushed writes."""

import os
import time

from cluster import uris
from nbd import Disk
from sites_by_hand import main
from verdict import (
    SetUpFailed,
    until,
)

OLD, NEW = ["s1", "s2", "s3"], ["n1", "n2", "n3"]
VMS, DISKS, KIB = 60, 4, 2048


def trial(sites, control):
    sites.site("east", {"e1": "catalog,link", **dict.fromkeys(OLD, "storage"), "h1": "host"})
    disks = ", ".join(f'{{ name = "d{n}", size = "16MiB" }}' for n in range(DISKS))
    (sites.home / "shop.toml").write_text(
        'name = "shop"\n'
        + "".join(f'[[vm]]\nname = "v{n}"\ndisks = [{disks}]\n' for n in range(VMS))
    )
    sites.run("import", "shop.toml", "east", "--snapshot", "one")
    written = {}
    for key, uri in uris(sites.run("launch", "east:shop", "--disks-only")).items():
        disk, written[key] = Disk(uri), os.urandom(KIB << 10)
        disk.write(0, written[key])
        disk.flush()
        disk.close()
    sites.stop("h1")  # The only failure.
    for name in NEW:
        sites.join("east", name, "storage")
    sites.join("east", "h2", "host")
    time.sleep(3)
    if not until(lambda: not sites.status("east")["rebalancing"], 40):
        raise SetUpFailed("the new nodes did not get their share")

    def segments():
        return {
            name: len(list((sites.home / name / "data/journal").glob("*.segment")))
            for name in OLD + NEW
        }

    print("segments:", segments())

    began = time.time()
    for name in OLD:
        sites.run("node", "drain", "east", name)
    for name in OLD:
        if control:
            sites.run("node", "drain", "east", name, "--wait")
        if not until(
            lambda: sites.run("node", "remove", "east", name), 60, pause=0.05
        ):  # Refused until it is drained.
            raise SetUpFailed(f"{name} could not be removed")
    print(f"removed after {time.time() - began:.1f} s; segments:", segments())
    until(lambda: all(sites.exit_status(name) for name in OLD), 20)
    done, said = sites.attempt("stop", "east:shop", "--force")
    if not done:
        return False, f"stop --force fails: {said}"
    served = uris(sites.run("launch", "east:shop", "--disks-only"))
    lost = [key for key, data in written.items() if Disk(served[key]).read(0, len(data)) != data]
    return not lost, f"{len(lost)} of {len(written)} disks lost flushed writes"


main(trial)
