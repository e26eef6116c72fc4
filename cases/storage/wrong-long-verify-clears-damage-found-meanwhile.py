"""A snapshot that lost a chunk stays listed as damaged, also when a `verify` that had read that chunk earlier ends.

A paused link node makes the `verify` long. In the control it ends before the loss."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from lose_chunks import lose_by_hand
from sites_by_hand import main
from verdict import SetUpFailed, need, until


def trial(s, control):
    def is_listed():
        status = s.status("east")
        return status["damaged"] and "are checked" not in str(status)

    s.site("east", {"c": "catalog,link", "s1": "storage", "s2": "storage", "s3": "storage"})
    s.join("east", "l2", "link")
    # A hash decides which link node reads the small disk, and it must not be the paused one.
    for _ in range(12):
        small, large = os.urandom(1 << 20), s.home / "large.raw"
        with open(large, "wb") as file:
            for span in range(200):
                os.pwrite(file.fileno(), os.urandom(4096), span << 22)
        disks = '[{ name = "a", image = "small.raw" }, { name = "b", image = "large.raw" }]'
        (s.home / "f.toml").write_text(f'name = "f"\n[[vm]]\nname = "vm"\ndisks = {disks}\n')
        for content, flags in (small, ["one"]), (os.urandom(1 << 20), ["two", "--update"]):
            (s.home / "small.raw").write_bytes(content)
            s.run("import", "f.toml", "east", "--snapshot", *flags)
        s.settle("east")
        with ThreadPoolExecutor() as pool:
            if not control:
                s.signal("l2", signal.SIGSTOP)
            verify = pool.submit(s.attempt, "verify", "east:f@one")
            time.sleep(2)
            lose_by_hand(s, small[:64])
            s.attempt("export", "east:f@one", "out", "--force")
            time.sleep(3)
            s.run("gc", "east")
            need(is_listed, 30, "the survey")
            s.stop("l2")  # The other link node then does its part.
            is_ok = verify.result()[0]
        s.start("l2")
        if is_ok:
            break
        s.run("rm", "east:f", "--yes")
    else:
        raise SetUpFailed("no `verify` read the chunk before its loss")
    time.sleep(3)
    warnings = s.run("gc", "east")["warnings"]
    if until(is_listed, 20, 1):
        return True, "it is still listed"
    status = s.status("east")
    said = s.attempt("export", "east:f@one", "out", "--force")[1]
    return (
        False,
        f"status is {status['state']}, damaged: {status['damaged']}; gc: {warnings}; export: {said}",
    )


main(trial)
