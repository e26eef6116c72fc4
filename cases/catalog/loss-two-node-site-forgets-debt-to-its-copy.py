"""In a site of two, a voter that restarts calls no snapshot saved that its dead copy may lack.

Twice the second node dies during a snapshot's commit, and the first restarts. Once the second returns, and the site must go on.
Then the first is lost. In the control the second is given up in place of that, and the site must go on too."""

import os
import re
import time
from concurrent.futures import ThreadPoolExecutor

from site_of_two import found, slow_second, survivors
from sites_by_hand import Sites, main
from verdict import need, until


def is_saved(s: Sites, name: str, timeout: float = 8) -> bool:
    return s.attempt("snapshot", f"east:shop@{name}", "--request-id", name, timeout=timeout)[0]


def interrupt(s: Sites, name: str) -> None:
    log, done = s.home / "e1/data/catalog/catalog.redb", f'"outcome":"done"[ -~]*?"{name}"'.encode()
    with ThreadPoolExecutor() as pool, slow_second(s):
        pool.submit(is_saved, s, name, 20)
        need(lambda: re.search(done, log.read_bytes()), 90, "the commit in e1's log", 0.01)
        s.stop("e2")
        time.sleep(0.5)
        s.stop("e1")
    s.start("e1")


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    found(s, os.urandom(1 << 20))
    interrupt(s, "two")
    s.start("e2")
    if not until(lambda: is_saved(s, "two"), 90):
        return False, "the site does not go on with both nodes"
    s.settle("east")

    interrupt(s, "three")
    is_called_saved = bool(until(lambda: is_saved(s, "three"), 10))
    s.stop("e1")
    if control:
        s.recover("e1", ["e2"])
        s.start("e1")
        return bool(until(lambda: is_saved(s, "three"), 90)), "e2 was given up"
    names = survivors(s)
    is_right = "two" in names and ("three" in names or not is_called_saved)
    return is_right, f"the flock has {names}; the last was called saved: {is_called_saved}"


main(trial)
