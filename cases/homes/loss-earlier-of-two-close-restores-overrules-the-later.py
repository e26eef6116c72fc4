"""Voters of one restore do not overrule a restore that was made soon after, also while the counters are ahead of the clock.

They die just before they have copied it, and are back before its node. Needs cc. In the control no clock was ahead."""

import os
from unittest.mock import patch

from sites_by_hand import main
from stepped_clock import Clock
from unreadable_catalog import VOTERS, Voters, crash_library
from verdict import need, until


def trial(s, control):
    def flocks():
        return [it["name"] for it in s.run("ls", "east", timeout=10)["flocks"]]

    def restore(first, *others, env=()):
        def known():
            files = [s.home / name / "node/restored.json" for name in (first, *others, "s1")]
            return {it.exists() and it.read_text() for it in files}

        s.stop(*VOTERS)
        before = known()
        with patch.dict(os.environ, env):
            s.restore(first, "backup.json")
        for name in first, *others:
            s.start(name)
        need(lambda: len(now := known()) == 1 and not now & before, 60, "the news")
        need(flocks, 60, "the restored catalog")

    voters, clock, crash = Voters(s), Clock(s.home), crash_library(s)
    s.join("east", "c3", "catalog,link")
    s.list_urls("east")
    s.run("site", "backup", "east", "backup.json")
    clock.set(0 if control else 3600)
    s.stop("c3")
    restore(*VOTERS, "c3", env=clock.env)
    s.stop("c3")
    restore(*VOTERS)
    need(lambda: all(set(s.voters(name)) >= set(VOTERS) for name in VOTERS), 60, "three voters")
    restore("c3")
    voters.load("latecomer")

    for name in VOTERS:
        s.start(name, env={"LD_PRELOAD": crash})
    need(lambda: any(map(s.exit_status, VOTERS)), 60, "an earlier voter to die")
    s.stop("c3", *VOTERS)
    for name in VOTERS:
        s.start(name)
    meanwhile = until(flocks, 20)
    s.start("c3")
    is_kept = until(lambda: "latecomer" in flocks(), 60)
    return (
        bool(is_kept) and not meanwhile,
        f"without c3 the site listed {meanwhile}; with it, the confirmed flock is there: {bool(is_kept)}",
    )


main(trial)
