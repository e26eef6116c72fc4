"""Once a storage node's disk has died and reads have met that, `status` is not healthy and `ok-to-stop` refuses the nodes that share its chunks."""

import time

from cluster import noise
from storage_site import main
from verdict import (
    SetUpFailed,
)


def test(s, control):
    s.found("east", "e1", "catalog,link,storage,host")
    s.join("east", "e2", "storage")
    s.mount_disk("e3", 400)
    s.join("east", "e3", "storage")
    s.settle("east")
    if not s.try_import("a", noise(s.home / "a.raw", 16))[0]:
        raise SetUpFailed("the import failed")
    s.settle("east")
    if not control:
        s.fail_disk("e3")  # every read and write now gives EIO; the process lives on

    copies = s.run("verify", "east:a@s1")["copies_min"]  # reads every copy, so the damage is met
    if not control and copies == 3:
        raise SetUpFailed("the disk did not fail")
    s.attempt("gc", "east")
    time.sleep(12)
    status = s.run("status", "east")
    may_stop = s.attempt("node", "ok-to-stop", "east", "e2")[0]
    saw = (
        f"verify counts {copies} copies; status says healthy={status['healthy']} state={status['state']} "
        f"problems={status['problems']}; ok-to-stop e2 {'succeeds' if may_stop else 'refuses'}"
    )
    if may_stop:
        s.stop("e2")
        time.sleep(1)
        worked, reply = s.try_import("b", noise(s.home / "b.raw", 4), timeout=45)
        saw += f"; with e2 stopped an import {'works' if worked else 'fails: ' + ' '.join(reply.split())[:90]}"
        if not worked:
            return False, saw
    return copies == 3 or not (status["healthy"] or may_stop), saw


main(test)
