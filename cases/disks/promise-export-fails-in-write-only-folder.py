"""An export into a new folder within a drop folder (writable, not listable) works, as in 0.6.0."""

import os
import subprocess

from sites_by_hand import main


def trial(s, control):
    s.found("east", "e1", "catalog,link,storage")
    s.load("east", "f", {"vm": os.urandom(1 << 20)})
    drop = s.home / "drop"
    drop.mkdir()
    drop.chmod(0o755 if control else 0o333)
    plain = (
        ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] if os.geteuid() == 0 else []
    )
    done = subprocess.run(
        [*plain, s.program, "--config", s.config, "export", "east:f@one", drop / "new"],
        capture_output=True,
        text=True,
    )
    drop.chmod(0o755)
    return (
        done.returncode == 0,
        f"exit {done.returncode} {done.stderr.strip()}; left {sorted(p.name for p in drop.rglob('*.*'))}",
    )


main(trial)
