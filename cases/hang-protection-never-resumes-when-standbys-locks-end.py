# Expected to fail: see the README's known issues.
"""Locked copies that fill a standby's quota hold new ones up only until their locks end."""

import os

from sites_by_hand import main
from verdict import need, until


def trial(s, control):  # In the control the quota has room for all that the lock keeps.
    def at_west():
        return s.run("show", "west:shop")["snapshots"]

    def error():
        return s.run("show", "east:shop")["protection"]["error"]

    s.found_pair()
    s.run("project", "set", "west", "default", "--lock", "12s", "--snapshots", 40 if control else 4)
    s.load("east", "shop", {"a": os.urandom(1 << 20)})
    s.run("protect", "east:shop", "west", "--every", "1s", "--keep-last", 2)
    need(lambda: len(at_west()) >= 4, 30, "four locked copies")
    if not control:
        need(lambda: "quota" in (error() or ""), 10, "the quota to refuse a copy")
    full = {it["name"] for it in at_west()}
    need(
        lambda: not any(it.get("locked_until") for it in at_west() if it["name"] in full),
        60,
        "their locks to end",
    )
    if until(lambda: {it["name"] for it in at_west()} - full, 30, 0.5):
        return True, "copies went on once the locks had ended"
    return False, (
        f"30 turns after every lock ended, west keeps the same {len(at_west())} snapshots "
        f"under --keep-last 2, and takes no copy: {until(error, 5)}"
    )


main(trial)
