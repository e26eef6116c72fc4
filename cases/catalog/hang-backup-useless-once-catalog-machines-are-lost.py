"""A backup can be restored when the machines of all catalog nodes are lost for good, and the storage nodes are whole.

It is restored on a storage node, and then on a new machine that takes that node's place and its disk."""

import os
import shutil

from sites_by_hand import main
from verdict import need


def trial(sites, control):  # In the control the catalog node keeps its own folder.
    def restore(name):
        return sites.attempt(
            "site", "restore", "--force", "backup.json", "--dir", sites.home / name / "node"
        )

    def is_whole():
        sites.settle("east")
        return sites.export("east:shop@one") == image

    sites.site("east", {"c1": "catalog,link", "s1": "storage", "s2": "storage", "s3": "storage"})
    image = {"a": os.urandom(1 << 20)}
    sites.load("east", "shop", image)
    sites.records("east", "backup.json")
    sites.stop("c1", "s1")
    shutil.rmtree(sites.home / "c1/data")
    if control:
        restore("c1")
        sites.start("c1"), sites.start("s1")
        return is_whole(), "the backup was restored"
    shutil.rmtree(sites.home / "c1/node")

    done, why = restore("s1")
    if not done:
        return False, f"on a storage node: {why}"
    del sites.nodes["c1"]
    sites.nodes["s1"]["roles"] = "catalog,link,storage"
    sites.list_urls("east")
    sites.start("s1")
    token = need(lambda: sites.token("east"), 60, "the restored catalog")
    for name in ("s2", "s3"):
        sites.stop(name)
        sites.rejoin(name, token)
        sites.start(name)
    sites.run("node", "remove", "east", "c1", "--force")
    if not is_whole():
        return False, "the snapshot differs after the restore on a storage node"

    sites.records("east", "backup.json")
    sites.stop("s1")
    shutil.rmtree(sites.home / "s1/node")
    shutil.rmtree(sites.home / "s1/data/catalog")
    sites.config.unlink()
    words = [
        *sites.options("s1"),
        "--force",
        "--backup",
        "backup.json",
        "--write-config",
        sites.config,
    ]
    if sites.attempt("site", "init", "west", *words)[0]:
        return False, "the backup was restored under another site's name"
    done, why = sites.attempt_admitted("site", "init", "east", *words)
    if not done:
        return False, f"on a new machine: {why}"
    sites.start("s1")
    return is_whole(), "the backup was restored on a storage node, and on a new machine"


main(trial)
