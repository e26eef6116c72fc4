"""Among many schedules, an idle flock's age falls with no new snapshot, and no age hides a flushed write.

In the control there are few schedules, and each turn makes a snapshot."""

import time

from chained_sites import chain
from held_hand_over import launch_shop
from partitioned_sites import get, put
from sites_by_hand import main
from verdict import need


def trial(s, control):
    def copy_of_now(site: str) -> str:
        """Waits until that site's age says that the copy has all that was written before this call."""
        began = time.monotonic()

        def covering() -> str | None:
            passed = time.monotonic() - began
            it = s.run("show", f"{site}:shop")["protection"]
            return it["snapshot"] if it and it["snapshot"] and it["age_s"] < passed else None

        return need(covering, 60, f"a new age at {site}")

    chain(s, "east", "west")
    launch_shop(s)
    for number in range(0 if control else 51):
        s.load("east", f"other{number}", {"vm": bytes(4096)})
        s.run("protect", f"east:other{number}", "west", "--every", "1h")
    s.run("protect", "east:shop", "west", "--every", "1s")
    copies = {copy_of_now(site) for site in ["east", "west"] * 3}
    if (len(copies) == 6) != control:
        return False, f"six ages were of the snapshots {copies}"

    for text in "first", "second":
        put(s, "east:shop", text)
        copy_of_now("west")
    s.stop("east1")
    time.sleep(3)
    age_s = s.run("show", "west:shop")["protection"]["age_s"]
    s.run("promote", "west:shop", "--force")
    s.run("launch", "west:shop", "--disks-only")
    read = get(s, "west:shop")
    return read == "second" and age_s >= 3, f"west reads {read!r}, from a copy of age {age_s}"


main(trial)
