# Expected to fail: see the known issues in the README.
"""The API refuses an import whose map does not fit its chunks or its disk, or else the snapshot exports and copies like any other."""

import os

from client_tools import SMALL, attempt
from cluster import cluster
from own_importer import Import, Refused
from verdict import (
    CONTROL,
    conclude,
)


def wrong_length(upload: Import) -> None:
    """A leaf gives 32 blocks for a chunk of one, which the site already holds."""
    data = os.urandom(4096)
    upload.leaf([(0, 1, data)])
    upload.commit(1 << 20, upload.leaf([(8, 1 if CONTROL else 32, data)], send=False))


def past_the_end(upload: Import) -> None:
    """A disk of two spans has its data in span 200."""
    upload.commit(
        8 << 20, upload.branch({1 if CONTROL else 200: upload.leaf([(0, 1, os.urandom(4096))])})
    )


def check() -> tuple[bool, str]:
    with cluster(*SMALL) as c:
        seen = []
        for case in (wrong_length, past_the_end):
            flock = case.__name__
            try:
                case(Import(c, "east", flock))
            except Refused:
                assert not CONTROL
                continue
            ok = attempt(c, "verify", f"east:{flock}")[1].get("ok")
            status, reply = attempt(c, "export", f"east:{flock}", c.scratch / flock)
            if not status:
                job = c.run("copy", f"east:{flock}", "west", "--detach")["job"]
                status, reply = attempt(c, "job", "wait", job, "--timeout", 20)
            if status:
                seen.append(
                    f"{flock} was committed and verify gives ok={ok}, but: {str(reply['error'])[:80]}"
                )
        return not seen, "; ".join(seen) or "each map was refused, or exports and copies"


conclude(check)
