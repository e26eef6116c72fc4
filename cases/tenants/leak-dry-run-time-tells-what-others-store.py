"""Timing tells a project what others store in only two ways, and a dry run is neither of them.

The project bank has a block with a secret PIN at west. The project acme imports its guesses at east, and
times `copy --dry-run` of each. The right one must not be a round trip faster than the others. With
--control, bank's PIN is not among the guesses."""

import time

from api_calls import as_project, must
from cluster import cluster
from verdict import CONTROL, conclude

ROUND_TRIP_S = 0.25
PIN, WRONG_PINS = 4711, (4710, 4712)


def check():
    flags = ["--nodes", 3, "--hosts", 1, "--link-nodes", 1, "--rtt", f"{ROUND_TRIP_S * 1000:.0f}ms"]
    with cluster(*flags) as c:

        def load(project, site, pin):
            image = c.scratch / "d.raw"
            image.write_bytes(f"pin = {pin}\n".encode().ljust(1 << 20, b"\0"))
            must(project("import", c.flock_file(site, f"pin{pin}", {"db": {"d": image}}), site))

        load(as_project(c, "bank"), "west", 9999 if CONTROL else PIN)
        acme, times = as_project(c, "acme"), {pin: [] for pin in sorted([PIN, *WRONG_PINS])}
        for pin in times:
            load(acme, "east", pin)
        for pin in [*times] * 7:
            began = time.monotonic()
            must(acme("copy", f"east:pin{pin}", "west", "--dry-run"))
            times[pin].append(time.monotonic() - began)
        right, wrong = sorted(times[PIN])[3], min(min(times[pin]) for pin in WRONG_PINS)
        saw = f"guess {PIN} usually took {right:.2f} s, and the others at least {wrong:.2f} s"
        return right > wrong - ROUND_TRIP_S / 2, saw


conclude(check)
