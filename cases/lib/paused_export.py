"""An export of east:shop@one that lasts as long as a case wants, as one of a large disk would."""

import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from verdict import need

TIDY_S = 15 * 60 + 5


def export_around(sites, out: Path, pass_time: Callable[[], None]) -> str | None:
    """Pauses the client meanwhile. Returns its error if the export was ended as idle."""
    command = [sites.program, "export", "east:shop@one", out]
    client = subprocess.Popen(command, env=sites.env, stderr=subprocess.PIPE, text=True)
    try:
        need(lambda: list(out.glob("a/.partial-*")), 30, "the export", 0.002)
        client.send_signal(signal.SIGSTOP)
        time.sleep(1)
        pass_time()
        client.send_signal(signal.SIGCONT)
        said = client.communicate(timeout=90)[1]
    finally:
        client.kill()
    if client.returncode and "idle" not in said:
        raise RuntimeError(said)
    return said.strip() if client.returncode else None
