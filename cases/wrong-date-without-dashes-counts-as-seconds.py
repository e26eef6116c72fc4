# Expected to fail: see the README's known issues.
"""`lock --until` and `restore --before` take a date such as 20270131 for that date, or refuse it."""

import os
from datetime import UTC, datetime, timedelta

from partitioned_sites import ALL
from sites_by_hand import main
from stepped_clock import restart_with_clocks
from verdict import SetUpFailed

YEAR_S = 365 * 24 * 3600


def trial(s, control):  # In the control the date has its dashes.
    def answer(*words):
        is_taken, reply = s.attempt(*words, text)
        if not is_taken and (control or words[-1] not in reply):
            raise SetUpFailed(reply)
        return is_taken and reply

    s.site("east", {"e1": ALL})
    clock = restart_with_clocks(s)["e1"]
    s.settle("east")
    s.load("east", "shop", {"a": os.urandom(1 << 20)})
    clock.set(-YEAR_S)
    s.run("snapshot", "east:shop@last-year")
    clock.set(0)
    s.load("east", "shop", {"a": os.urandom(1 << 20)}, "today", "--update")
    day = datetime.now(UTC) + timedelta(days=2)
    text, faults = f"{day:%Y-%m-%d}" if control else f"{day:%Y%m%d}", []
    locked = answer("lock", "east:shop@today", "--until")
    if locked and not locked["locked_until"].startswith(f"{day:%Y-%m-%d}"):
        faults.append(f"--until {text} locked it until {locked['locked_until'][:10]}")
    restored = answer("restore", "east:shop", "--before")
    if restored and restored["snapshot"] != "today":
        faults.append(f"--before {text} restored @{restored['snapshot']}, and not @today")
    return not faults, "; ".join(faults) or "the date was heeded or refused"


main(trial)
