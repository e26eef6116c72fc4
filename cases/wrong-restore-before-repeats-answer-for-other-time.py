# Expected to fail: see the README's known issues.
"""`restore --before` under a used request id with another time is refused, or goes back to before that time."""

import time
from datetime import UTC, datetime

from partitioned_sites import ALL
from sites_by_hand import main


def moment() -> str:
    time.sleep(1.1)
    return datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%SZ")


def trial(sites, control):  # The control uses a new id.
    sites.site("east", {"e1": ALL})
    sites.load("east", "shop", {"a": b"1" * (1 << 20)}, "monday")
    earlier = moment()
    sites.load("east", "shop", {"a": b"2" * (1 << 20)}, "tuesday", "--update")
    sites.run("restore", "east:shop", "--before", moment(), "--request-id", "ticket")
    again = ("--request-id", "other" if control else "ticket")
    is_done, reply = sites.attempt("restore", "east:shop", "--before", earlier, *again)
    return not is_done or reply[
        "snapshot"
    ] == "monday", f"the restore to before tuesday gave {reply}"


main(trial)
