"""After one Ctrl-C, at whatever moment, `export --force` leaves the earlier export or the new one, and prints its result."""

import signal

from client_tools import start
from cluster import cluster, noise
from verdict import CONTROL, conclude


def check():
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1, "--cache", "64MiB") as c:
        for day in "monday", "tuesday":
            image = noise(c.scratch / f"{day}.raw", 1)
            c.load("east", "shop", {f"vm{n}": {"root": image} for n in range(40)}, day)
        for attempt in range(5):
            out = c.scratch / f"out{attempt}"
            c.run("export", "east:shop@monday", out)
            export = start(c, "export", "east:shop@tuesday", out, "--force")
            # The control's comes while the images are written, and the other while they get their names.
            while export.poll() is None and (out / "flock.toml").exists():
                if CONTROL and any((out / "vm0").glob(".partial-*")):
                    break
            export.send_signal(signal.SIGINT)
            printed = "".join(export.communicate(timeout=120))
            if not (out / "flock.toml").exists() or not printed:
                return False, (
                    f"it exited with {export.returncode} and printed {printed!r}; flock.toml exists: "
                    f"{(out / 'flock.toml').exists()}; {len(list(out.rglob('.partial-*')))} hidden files are left"
                )
        return True, "the folder had a whole export each time"


conclude(check)
