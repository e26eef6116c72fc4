"""Repeating `protect` changes only what is given. Rules that would delete snapshots say how many, and need --yes.

The standby's snapshots count too, also those that the home no longer has. The control repeats every option."""

import os
import time

from sites_by_hand import Sites, main
from verdict import need

RULES = "--keep-last", 60, "--keep-monthly", 84


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def held(site: str) -> set[str]:
        names = (it["name"] for it in s.run("show", f"{site}:shop")["snapshots"])
        return {name for name in names if name.startswith("auto-")}

    def protect(*words: object) -> dict:
        return s.run("protect", "east:shop", *words)["protection"]

    s.found_pair()
    s.load("east", "shop", {"a": os.urandom(4096)})
    keep = protect("west", "--every", "1s", *RULES)["keep"]
    need(lambda: len(held("west")) >= 16, 120, "16 copies")
    before = held("east"), held("west")
    changed = protect("west", "--every", "1s", "--priority", "high", *RULES * control)
    if changed["keep"] != keep:
        return False, f"a change of priority set the rules {changed['keep']}"
    if control:
        return True, "the rules stayed"

    protect("--priority", "low")
    protect("--every", "1h")
    changed = protect("--keep-daily", 7)
    if (changed["site"], changed["every_s"], changed["keep"]) != (
        "west",
        3600,
        keep | {"daily": 7},
    ):
        return False, f"single options left {changed}"
    need(lambda: max(held("east")) in held("west"), 60, "the last copy")
    time.sleep(2)
    narrow = "protect", "east:shop", "--keep-last", 2
    is_done, said = s.attempt(*narrow)
    if is_done or not all(f"of shop at {site}" in str(said) for site in ("east", "west")):
        return False, f"fewer snapshots, without --yes: {said}"
    if not (before[0] <= held("east") and before[1] <= held("west")):
        return False, "snapshots were deleted"

    for name in sorted(held("east"))[:-2]:
        s.run("rm", f"east:shop@{name}", "--yes")
    s.run("protect", "east:shop", "--off")
    is_done, said = s.attempt(*narrow, "west", "--every", "1h")
    if is_done or "at west" not in str(said):
        return False, f"a new schedule that would prune only the standby: {said}"
    s.run(*narrow, "west", "--every", "1h", "--yes")
    need(lambda: len(held("west")) <= 3, 60, "the pruning that was asked for")
    return protect("--no-standby")["is_local"], "history went only with --yes"


main(trial)
