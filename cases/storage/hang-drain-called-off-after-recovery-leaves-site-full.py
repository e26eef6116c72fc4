"""As hang-called-off-drain-leaves-site-full, with the seats that a site chooses by itself.

Stopping four storage nodes then stops the catalog, so `site recover` comes before the drain. The control has neither."""

import os
import signal

from sites_by_hand import Sites, main
from verdict import need, until

MIB = 1 << 20
OTHERS = ["s1", "s2", "s3", "s4"]


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def is_calm() -> bool:
        status = s.status("east")
        return status["state"] == "ok" and not status["rebalancing"]

    s.found("east", "e1", "catalog,link")
    for name in *OTHERS, "s5":
        s.join("east", name, "storage", more=["--capacity", "96MiB"])
    s.settle("east")
    images = {"a": os.urandom(120 * MIB)}
    s.load("east", "shop", images, timeout=300)
    s.settle("east", 300)
    if not control:
        # The drain would be refused if these nodes could say how little room they have.
        s.stop(*OTHERS, how=signal.SIGTERM)
        s.recover("e1", OTHERS)
        need(lambda: s.run("node", "drain", "east", "s5"), 120, "the drain")
        for name in OTHERS:
            s.start(name)
        need(lambda: "does not fit" in str(s.status("east")["problems"]), 300, "a lack of room", 1)
    s.run("node", "maintenance", "east", "s5", "off")
    if not until(is_calm, 300, 1):
        return False, f"the site stays so: {s.status('east')['problems']}"
    for _ in range(3):
        s.run("gc", "east")
    try:
        s.load("east", "small", {"a": os.urandom(2 * MIB)})
    except RuntimeError as error:
        return False, f"an import of 2 MiB: {error}"
    is_whole = s.export("east:shop@one", timeout=300) == images
    return is_whole, f"an import works; the earlier flock reads back: {is_whole}"


main(trial)
