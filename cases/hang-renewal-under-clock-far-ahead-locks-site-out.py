# Expected to fail: see the README's known issues.
"""A weekly renewal under a clock that is 20 years ahead leaves a certificate that works once the clock is right.

In the control the clock is as wrong, but no renewal falls due meanwhile. Needs cc."""

import time

from sites_by_hand import main
from stepped_clock import restart_with_clocks
from verdict import until

WEEK = 7 * 86400
AHEAD = 1024 * WEEK  # As when a GPS receiver picks the wrong era.


def trial(s, control):
    s.site("east", {"c1": "catalog,storage,link", "s2": "storage", "s3": "storage"})
    clock = restart_with_clocks(s)["c1"]
    s.settle("east")
    time.sleep(2)
    certificate = s.home / "c1/node/cert.pem"
    before = certificate.read_bytes()

    passed = (WEEK // 2 if control else WEEK) - 10 - int(time.time() - certificate.stat().st_mtime)
    clock.set(0, passed)
    time.sleep(5)
    clock.set(AHEAD, passed)
    is_renewed = until(lambda: certificate.read_bytes() != before, 10)
    s.stop("c1")
    s.start("c1")  # With the right time.

    answers, reply = s.attempt("status", "east")
    saw = f"renewed under the wrong clock: {bool(is_renewed)}"
    return (
        answers,
        f"{saw}; with the clock right, status {'works' if answers else f'fails: {reply}'}",
    )


main(trial)
