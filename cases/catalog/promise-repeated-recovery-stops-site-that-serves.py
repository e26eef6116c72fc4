"""`site recover --data` leaves a site alone whose other voters serve, also if it was refused once while they were off.

The voters were shut down, and e3 has lost its folder. The command says to start e1 and e2, so the operator does, and repeats it.
The control leaves out the first try."""

import shutil
import signal

from cluster import uris
from nbd import Disk, NbdError
from sites_by_hand import Sites, main
from verdict import SetUpFailed, need, until

VOTERS = ["e1", "e2", "e3"]


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.site("east", {**dict.fromkeys(VOTERS, "catalog,link,storage"), "h": "host"})
    need(lambda: s.voters("h") == VOTERS, 60, "three voters")
    s.load("east", "shop", {"a": bytes(1 << 20), "b": bytes(1 << 20)})
    s.stop(*VOTERS, how=signal.SIGTERM)
    s.clear_memory("e3")
    shutil.rmtree(s.home / "e3/node")

    words = ["site", "recover", "--dir", s.home / "e3/node", "--data", s.home / "e3/data"]
    if not control and s.attempt(*words)[0]:
        raise SetUpFailed("the first try did not wait for the others")
    s.start("e1")
    s.start("e2")
    need(lambda: s.run("launch", "east:shop", "--disks-only"), 60, "a launch")
    disks = [Disk(uri, timeout=15) for uri in uris(s.run("show", "east:shop")).values()]

    def write() -> None:
        for disk in disks:
            disk.write(0, b"x" * 4096)
            disk.flush()

    write()
    is_done, said = s.attempt(*words)
    if is_done:
        s.start("e3")
        until(lambda: s.status("east")["damaged"], 20)
    try:
        write()
    except (OSError, NbdError) as error:
        damaged = s.status("east")["damaged"]
        return False, f"it says {said}; a guest's write: {error}; damaged: {damaged}"
    return True, f"it says {said}; the guests write on"


main(trial)
