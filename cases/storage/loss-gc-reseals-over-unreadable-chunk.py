"""An import that is acknowledged reads back, also if `gc` ran while every copy of one of its chunks lay on a bad sector.

Needs cc. In the control no cycle runs. STORES=1 shows it with a single bad sector."""

import os
import time

import bad_sectors
from sites_by_hand import main
from verdict import need, until

STORES = [f"s{n}" for n in range(int(os.environ.get("STORES", 3)))]
RESTART = "RESTART" in os.environ


def trial(s, control):
    def is_listed():
        status = s.status("east")
        return status["damaged"] and "are checked" not in str(status)

    sectors = bad_sectors.found(s, STORES)
    image = os.urandom(8 << 20)
    s.load("east", "old", {"vm": image})
    s.settle("east")
    time.sleep(25 * RESTART)  # A start would read whatever the index has yet to save.
    bad_sectors.spoil(sectors, bad_sectors.places_of(s, STORES, image[:64]))
    s.attempt("verify", "east:old@one")
    time.sleep(5)  # Every node has then reported the loss.
    need(is_listed, 60, "the survey")
    for name in STORES if RESTART and not control else ():
        s.stop(name)
        s.start(name, env={"LD_PRELOAD": str(sectors.with_suffix(".so"))})
        need(lambda: all(it["up"] for it in s.status("east")["nodes"]), 60, "the restart")
    warnings = None if control else s.run("gc", "east")["warnings"]
    if not control:
        s.run("gc", "east")

    s.load("east", "new", {"vm": image})  # As `status` advises.
    if until(lambda: s.export("east:new@one") == {"vm": image}, 10, 1):
        return True, "the new import reads back"
    said = s.attempt("export", "east:new@one", s.home / "out")[1]
    listed = s.status("east")["damaged"]
    return False, f"gc warned of {warnings}; export of the new import: {said}; damaged: {listed}"


main(trial)
