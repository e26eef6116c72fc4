"""Of two imports at once under one request id, each is told that it is done.

The first is paused once it has begun, and goes on when the second has ended. In the control there is no second."""

import os
import signal
import subprocess
import time

from sites_by_hand import Sites, main
from verdict import SetUpFailed, need

TRIES = 20


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def is_open() -> bool:
        leases = s.records("east", "look.json")["tables"].get("lease", {})
        return any("imported" not in str(it["purpose"]).lower() for it in leases.values())

    def step(first: subprocess.Popen[str]) -> bool:
        """Lets it run for a moment, and returns whether it has begun or ended."""
        first.send_signal(signal.SIGCONT)
        time.sleep(0.005)
        first.send_signal(signal.SIGSTOP)
        return first.poll() is not None or is_open()

    s.site("east", {"e1": "catalog,link,storage"})
    for name in (f"f{number}" for number in range(TRIES)):
        (s.home / "a.raw").write_bytes(os.urandom(32 << 20))
        disks = 'disks = [{ name = "root", image = "a.raw" }]'
        (s.home / "f.toml").write_text(f'name = "{name}"\n[[vm]]\nname = "a"\n{disks}\n')
        words = ["import", str(s.home / "f.toml"), "east", "--request-id", name]
        with subprocess.Popen(
            [s.program, *words],
            env=s.env,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        ) as first:
            try:
                need(lambda it=first: step(it), 300, "the first to begin", 0)
                was_caught = is_open()
                if was_caught and not control:
                    s.run(*words)
            finally:
                first.send_signal(signal.SIGCONT)
            said = first.communicate(timeout=300)[0]
        if was_caught:
            return first.returncode == 0, f"the first says: {said.strip()}"
    raise SetUpFailed("each import ended before it was paused")


main(trial)
