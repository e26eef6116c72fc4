"""An export ends, also when a script keeps its runs apart with `flock DIR flockshift export ... DIR`."""

import os
import signal
import subprocess

from sites_by_hand import main
from verdict import need, until


def trial(sites, control):
    sites.site("east", {"e1": "catalog,link,storage"})
    image = os.urandom(1 << 20)
    sites.load("east", "shop", {"vm": image})
    out = sites.home / "backup"
    out.mkdir()
    locked = sites.home / "backup.lock" if control else out
    export = subprocess.Popen(
        ["flock", locked, sites.program, "export", "east:shop@one", out],
        env=sites.env,
        start_new_session=True,
    )
    try:
        need(lambda: any(out.iterdir()), 60, "the export to begin")
        if until(lambda: export.poll() is not None, 20):
            is_whole = export.returncode == 0 and (out / "vm/root.raw").read_bytes() == image
            return is_whole, f"the export ended with status {export.returncode}"
        files = sorted(str(it.relative_to(out)) for it in out.rglob("*") if it.is_file())
        return False, f"an export of 1 MiB has said nothing for 20 s; its folder has {files}"
    finally:
        if export.poll() is None:
            os.killpg(export.pid, signal.SIGKILL)
        export.wait()


main(trial)
