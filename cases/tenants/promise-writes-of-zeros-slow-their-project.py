"""Writing zeros stores nothing, and so does not get a project's writes slowed. The control writes little."""

from slowed_project import CAPACITY_MIB, DISK_MIB, ends, running_disk, write
from verdict import CONTROL, conclude, need


def check() -> tuple[bool, str]:
    with running_disk() as (c, uri):
        log = c.home / c.nodes("east", "host")[0]["name"] / "log"
        for number in range(2 if CONTROL else CAPACITY_MIB // DISK_MIB + 4):
            writer = write(uri, 0)
            need(lambda w=writer: ends(w, 1) or "slowing" in log.read_text(), 300, "a write")
            if "slowing" in log.read_text():
                writer.kill()
                return False, f"it was slowed after {number * DISK_MIB} MiB of zeros"
        return True, "it was not slowed"


conclude(check)
