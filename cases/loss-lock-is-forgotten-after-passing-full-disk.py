# Expected to fail: see the README's known issues.
"""A lock and a revocation that were confirmed while a node's own folder had no space outlast a later restore.

The folder has room again well before the catalog is lost."""

import os
import subprocess
import time
from contextlib import suppress

from partitioned_sites import ALL
from sites_by_hand import main
from verdict import enter_namespace, shell


def trial(s, control):  # In the control the folder never fills.
    (folder := s.home / "e1/node").mkdir(parents=True)
    shell("mount", "-t", "tmpfs", "-o", "size=2m,mode=700", "tmpfs", folder)
    try:
        return on_small_disk(s, folder / "filler", control)
    finally:
        s.stop(*s.nodes)
        subprocess.run(["umount", "-l", folder])


def on_small_disk(s, filler, control):
    s.site("east", {"e1": ALL})
    s.load("east", "shop", {"a": os.urandom(1 << 20)})
    s.run("credential", "create", "east", "stolen", "--role", "operator")
    s.run("site", "backup", "east", s.home / "backup")
    with suppress(OSError):
        filler.write_bytes(bytes(0 if control else 2 << 20))
    is_locked = s.attempt("lock", "east:shop@one", "--until", "30d")[0]
    is_revoked = s.attempt("credential", "revoke", "east", "stolen")[0]
    time.sleep(1)
    filler.unlink()
    time.sleep(0 if control else 15)
    state = s.status("east")["state"]

    s.restart_restored("e1", s.home / "backup")
    time.sleep(2)
    is_deleted = is_locked and s.attempt("rm", "east:shop@one", "--yes")[0]
    is_back = is_revoked and "stolen" in str(s.run("credential", "ls", "east"))
    return not is_deleted and not is_back, (
        f"status was {state} before the restore; after it, the locked snapshot was deleted: "
        f"{is_deleted}, and the revoked credential is back: {is_back}"
    )


enter_namespace(own_network=False)
main(trial)
