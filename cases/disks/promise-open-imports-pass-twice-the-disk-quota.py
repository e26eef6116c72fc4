# Expected to fail: Open imports can hold more than twice `--disk`, by the uploads under way.
"""A project's imports that are not yet committed hold at most twice its `--disk`.

Each client is stopped in mid-upload, so that its import stays open. The control has only two."""

import os
import signal
import subprocess
import time

from partitioned_sites import ALL
from sites_by_hand import Sites, main
from verdict import until

MIB = 1 << 20


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def stored() -> int:
        return sum(it.stat().st_blocks * 512 for it in (s.home / "e1/data/store/packs").iterdir())

    s.site("east", {"e1": ALL})
    s.run("project", "set", "east", "default", "--disk", "128MiB")
    empty, clients = stored(), []
    try:
        for n in range(2 if control else 12):
            (s.home / f"{n}.raw").write_bytes(os.urandom(120 * MIB))
            disk = f'{{ name = "root", image = "{n}.raw", format = "raw" }}'
            (file := s.home / f"{n}.toml").write_text(
                f'name = "f{n}"\n[[vm]]\nname = "a"\ndisks = [{disk}]'
            )
            enough = stored() + 30 * MIB
            client = subprocess.Popen([s.program, "import", file, "east", "--config", s.config])
            clients.append(client)
            until(lambda c=client, e=enough: c.poll() is not None or stored() > e, 120, 0.002)
            client.send_signal(signal.SIGSTOP)
            time.sleep(2)
            if client.poll() is not None:
                break
        held = stored() - empty
    finally:
        for client in clients:
            client.kill()
            client.wait()
    return held < 1.02 * 256 * MIB, f"{held // MIB} MiB are held, for a limit of 256"


main(trial)
