"""What is away is not gone: once the data folder is put back, the site is whole with no further step.

The only node's data folder is moved while it runs, as when its disk is unmounted. The node is restarted, as its service would do,
and later the folder is put back, as docs/failures.md says. In the control the node is stopped before the folder moves."""

import os
import shutil
import signal

from storage_site import StorageSites, main
from verdict import need, until


def trial(s: StorageSites, control: bool) -> tuple[bool, str]:
    def has_exited() -> bool:
        return s.exit_status("e1") is not None

    s.site("east", {"e1": "catalog,link,storage"})
    truth, data, away = os.urandom(1 << 20), s.data("e1"), s.home / "away"
    s.load("east", "shop", {"vm": truth})
    if control:
        s.stop("e1", how=signal.SIGTERM)
    data.rename(away)
    until(has_exited, 20)
    s.stop("e1", how=signal.SIGTERM)
    s.start("e1")
    need(lambda: has_exited() or s.listens("e1"), 90, "the node to start or to refuse")
    answers = until(lambda: s.run("show", "east:shop", timeout=5), 20)
    meanwhile = s.attempt("verify", "east:shop@one")[1] if answers else "it served nothing"
    s.stop("e1", how=signal.SIGTERM)
    shutil.rmtree(data, ignore_errors=True)
    away.rename(data)
    s.start("e1")
    need(lambda: has_exited() or s.run("show", "east:shop"), 90, "the node to start or to refuse")
    if has_exited():
        return False, f"while away: {meanwhile}; once back: {s.log('e1').splitlines()[-1]}"
    return s.export("east:shop@one") == {"vm": truth}, f"it reads back; while away: {meanwhile}"


main(trial)
