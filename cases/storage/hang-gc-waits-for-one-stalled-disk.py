"""When one storage node's disk stops answering, `gc` goes on without that node, or fails and names it."""

import subprocess
import time

from cluster import noise
from storage_site import main
from verdict import (
    SetUpFailed,
)


def test(s, control):
    s.found("east", "e1", "catalog,link,storage,host")
    s.join("east", "e2", "storage")
    s.join("east", "e3", "storage")
    s.mount_disk("e4", 400)
    s.join("east", "e4", "storage")
    s.settle("east")
    if not s.try_import("a", noise(s.home / "a.raw", 16))[0]:
        raise SetUpFailed("the import failed")
    s.run("rm", "east:a", "--yes")
    s.settle("east")
    if control:
        s.stop("e4")
    elif subprocess.run(["fsfreeze", "-f", s.data("e4")]).returncode:  # its writes now never return
        raise SetUpFailed("fsfreeze failed")

    began = time.monotonic()
    worked, reply = s.attempt("gc", "east", timeout=130)
    if worked or "e4" in reply:
        return True, f"gc ended after {time.monotonic() - began:.0f} s"
    status = s.run("status", "east")
    imports = s.try_import("b", noise(s.home / "b.raw", 4), timeout=20)[0]
    return False, (
        f"gc: {reply}; status says healthy={status['healthy']} problems={status['problems']}; "
        f"an import {'works' if imports else 'fails'} meanwhile"
    )


main(test)
