# Expected to fail: see the README's known issues.
"""A `site backup` that succeeds has reached what its path leads to, also by a symbolic link or a named pipe."""

import os
import subprocess

from partitioned_sites import ALL
from sites_by_hand import main
from verdict import until


def trial(s, control):  # In the control the path is the file itself.
    s.site("east", {"e1": ALL})
    (s.home / "offsite").mkdir()
    kept, link, pipe = s.home / "offsite/east.json", s.home / "east.json", s.home / "pipe"
    s.run("site", "backup", "east", kept)
    first, faults = kept.read_bytes(), []
    link.symlink_to(kept)
    s.load("east", "shop", {"a": os.urandom(1 << 20)})
    if control:
        s.run("site", "backup", "east", kept)
        return kept.read_bytes() != first, "backed up to the file itself"
    if s.attempt("site", "backup", "east", link)[0] and kept.read_bytes() == first:
        faults.append("a backup to a link succeeded, and the file behind it is still the old one")
    os.mkfifo(pipe)
    with open(s.home / "piped", "wb") as piped:
        reader = subprocess.Popen(["cat", pipe], stdout=piped)
    try:
        is_saved, _ = s.attempt("site", "backup", "east", pipe)
        if is_saved and not until(lambda: (s.home / "piped").stat().st_size, 5):
            faults.append("a backup to a pipe succeeded, and its reader got nothing")
    finally:
        reader.kill()
        reader.wait()
    return not faults, "; ".join(faults) or "each backup arrived or was refused"


main(trial)
