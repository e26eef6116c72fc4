"""An import whose client is killed, at whatever moment, keeps its own data and does not stop other data from being collected."""

import subprocess
import time

from cluster import noise
from storage_site import main
from verdict import (
    SetUpFailed,
    need,
)


def test(s, control):
    s.site("east", {"e1": "catalog,link,storage", "e2": "catalog,storage", "e3": "catalog,storage"})
    if not s.try_import("old", noise(s.home / "old.raw", 16))[0]:
        raise SetUpFailed("the import failed")
    image = noise(s.home / "new.raw", 64 if control else 8)

    def open_imports():
        return {entry["flock"] for entry in s.run("status", "east")["imports"]}

    # The delay homes in on the moment at which an import opens. The control kills a little later.
    delay, end, count = 0.02, time.monotonic() + 60, 0
    while count < (3 if control else 60) and time.monotonic() < end:
        count += 1
        command = [s.program, "import", s.flock_file(f"f{count}", image), "east"]
        client = subprocess.Popen(
            command, env=s.env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )
        if control:
            need(
                lambda: client.poll() is not None or f"f{count}" in open_imports(),
                30,
                "the import to open",
            )
        time.sleep(0.3 if control else delay)
        finished = client.poll() == 0
        client.kill()
        client.wait()
        time.sleep(0.1)
        delay *= 0.85 if finished or f"f{count}" in open_imports() else 1.18
    left = len(open_imports())
    if not left and not control:
        raise SetUpFailed("no import was killed while it was open")

    s.run("rm", "east:old", "--yes")
    cycles = [s.run("gc", "east") for _ in range(6)]
    freed = sum(cycle["bytes_freed"] for cycle in cycles) >> 20
    return freed >= 47, (
        f"{left} killed imports are open; after `rm` of 48 MiB, six cycles freed {freed} MiB; "
        f"blocked_by={cycles[-1]['blocked_by']} warnings={cycles[-1]['warnings']}"
    )


main(test)
