"""A token that was revoked stays refused after a catalog restore, or the restore tells the operator which credentials it brings back."""

import os
import re
import subprocess

from partitioned_sites import ALL
from sites_by_hand import main
from verdict import (
    SetUpFailed,
)


def trial(sites, control):
    sites.site("east", {"e1": ALL})
    sites.load("east", "shop", {"a": os.urandom(1 << 20)})
    token = sites.run("credential", "create", "east", "leaver", "--role", "admin")["token"]
    theirs = sites.home / "leaver.toml"
    theirs.write_text(re.sub(r'token = ".*"', f'token = "{token}"', sites.config.read_text()))
    if not control:
        sites.run("site", "backup", "east", "backup.json")
    sites.run("credential", "revoke", "east", "leaver")
    if sites.attempt("--config", theirs, "ls", "east")[0]:
        raise SetUpFailed("the token was not revoked")
    if control:
        sites.run("site", "backup", "east", "backup.json")
    sites.stop("e1")
    (sites.home / "e1/data/catalog/catalog.redb").unlink()
    done = subprocess.run(
        [
            sites.program,
            "site",
            "restore",
            sites.home / "backup.json",
            "--dir",
            sites.home / "e1/node",
        ],
        env=sites.env,
        capture_output=True,
        text=True,
        check=True,
    )
    told = done.stdout + done.stderr
    print("site restore ->", told.strip())
    sites.start("e1")
    sites.settle("east")
    works, said = sites.attempt("--config", theirs, "export", "east:shop@one", "out")
    if not works:
        return True, f"the revoked token is refused: {said}"
    return (
        "leaver" in told,
        f"the revoked admin token exports a flock again; the restore named it: {'leaver' in told}",
    )


main(trial)
