"""An `import --update` that is run again after an interruption does not send the data that the site already holds."""

import os
import signal
import time
from pathlib import Path

from client_tools import SMALL, finish, start
from cluster import cluster, noise
from verdict import (
    CONTROL,
    conclude,
)

MIB = 384


def check() -> tuple[bool, str]:
    with cluster(*SMALL) as c:
        image, file = noise(c.scratch / "db.raw", MIB), c.scratch / "shop.toml"
        file.write_text(
            'name = "shop"\n[[vm]]\nname = "db"\ndisks = [{ name = "root", image = "db.raw" }]\n'
        )
        # The trigger: the interrupted import is an update, of one block in eight.
        options = [] if CONTROL else ["--update"]
        if not CONTROL:
            c.run("import", file, "east")
            with open(image, "r+b") as disk:
                for offset in range(0, MIB << 20, 8 * 4096):
                    disk.seek(offset)
                    disk.write(os.urandom(4096))

        def written() -> int:
            return int(Path(f"/proc/{first.pid}/io").read_text().split("wchar:")[1].split()[0])

        first, sent = start(c, "import", file, "east", *options), 0
        while first.poll() is None and (sent := written()) < 0.7 * (MIB << 20):
            time.sleep(0.002)
        first.send_signal(signal.SIGINT)
        assert finish(first)[0] == 1, "the import was not interrupted"
        resumed = c.run("import", file, "east", *options)["sent_bytes"]
        again = c.run("import", file, "east", "--update")["sent_bytes"]
        seen = f"{sent >> 20} MiB were sent before the Ctrl-C, {resumed >> 20} on resuming, and {again >> 20} by an update with nothing changed"
        return resumed < 0.7 * (MIB << 20), seen


conclude(check)
