"""Writes are slowed only while a project has written over twice its `--disk`, so raising that ends it.

In the control, collection ends it."""

from slowed_project import CAPACITY_MIB, DISK_MIB, ends, running_disk, write
from verdict import CONTROL, SetUpFailed, conclude


def scenario() -> tuple[bool, str]:
    with running_disk() as (c, uri):
        for number in range(1, 2 * CAPACITY_MIB // DISK_MIB):
            if not ends(large := write(uri, number), 15):
                break
        else:
            raise SetUpFailed("the project was never slowed")
        c.run("project", "set", "east", "acme", "--disk", "1TiB")
        for _ in range(3 * CONTROL):
            c.run("gc", "east")
        small = write(uri, 1, "4k")
        done = [ends(small, 40), ends(large, 10)]
        small.kill()
        large.kill()
        return all(
            done
        ), f"with a quota of 1 TiB, a new write of 4 KiB and the waiting one end: {done}"


conclude(scenario)
