"""A site whose catalog file gave one passing read error at a start comes back at the next start, since no byte was lost."""

import os
import signal
import time

from read_errors import start_failing
from sites_by_hand import main
from verdict import SetUpFailed, until

VOTERS = [f"c{n}" for n in range(int(os.environ.get("VOTERS", 1)))]


def trial(s, control):  # In the control the read fails with ETIMEDOUT instead of EIO.
    s.site("east", {**{name: "catalog,link" for name in VOTERS}, "s1": "storage"})
    until(lambda: len(s.voters("s1")) == len(VOTERS), 30)
    image = os.urandom(1 << 20)
    s.load("east", "f", {"vm": image})
    s.stop(*VOTERS, how=signal.SIGTERM)
    tracers = []
    for name in VOTERS:  # Only the first read of the file fails.
        file = s.home / name / "data/catalog/catalog.redb"
        error = f"{'ETIMEDOUT' if control else 'EIO'}:when=1"
        tracers.append(start_failing(s, name, file, "pread64", error, start_new_session=True))
    time.sleep(6)
    for tracer in tracers:
        if tracer.poll() is None:
            os.killpg(tracer.pid, signal.SIGKILL)
        tracer.wait()
    if not all("INJECTED" in (s.home / f"{name}.trace").read_text() for name in VOTERS):
        raise SetUpFailed("no read failed")
    time.sleep(1)
    for name in VOTERS:
        s.start(name)
    back = until(lambda: s.export("east:f@one", timeout=20) == {"vm": image}, 45)
    files = sorted(os.listdir(s.home / "c0/data/catalog"))
    said = [
        line[-230:]
        for line in s.log("c0").splitlines()
        if "WARN" in line or "ERROR" in line or "rror" in line
    ]
    return (
        bool(back),
        f"with the disk well and the node restarted the site is {'back' if back else 'still down'}; c0 has {files}; log: {said[:2] + said[-1:]}",
    )


main(trial)
