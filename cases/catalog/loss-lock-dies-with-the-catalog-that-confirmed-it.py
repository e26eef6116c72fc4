"""A confirmed lock outlasts a restore, also if the catalog dies at once and the node's folder was full just before.

Meanwhile `status` names the node. In the control the folder never fills. Needs root."""

import os
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from sites_by_hand import main
from verdict import enter_namespace, shell, until


def trial(s, control):
    (folder := s.home / "e1/node").mkdir(parents=True)
    shell("mount", "-t", "tmpfs", "-o", "size=2m,mode=700", "tmpfs", folder)
    try:
        return lock_and_restore(s, folder / "filler", control)
    finally:
        s.stop(*s.nodes)
        subprocess.run(["umount", "-l", folder])


def lock_and_restore(s, filler, control):
    s.site("east", {"e1": "catalog,link,storage"})
    s.load("east", "shop", {"a": os.urandom(1 << 20)})
    s.run("site", "backup", "east", s.home / "backup")
    with suppress(OSError):
        filler.write_bytes(bytes(0 if control else 2 << 20))
    with ThreadPoolExecutor() as pool:
        locking = pool.submit(s.run, "lock", "east:shop@one", "--until", "30d")
        until(lambda: locking.done() or "its own folder" in str(s.status("east")["problems"]), 60)
        if not locking.done():
            filler.unlink()
        locking.result()
    s.stop("e1")
    filler.unlink(missing_ok=True)
    shutil.rmtree(s.home / "e1/data/catalog")

    s.restart_restored("e1", s.home / "backup")
    is_deleted, said = s.attempt("rm", "east:shop@one", "--yes")
    return not is_deleted, f"rm of the locked snapshot says {said}"


enter_namespace(own_network=False)
main(trial)
