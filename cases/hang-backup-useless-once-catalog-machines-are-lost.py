# Expected to fail: see the known issues in the README.
"""A backup can be restored when the machines of all catalog nodes are lost for good, and the storage nodes are whole."""

import os
import shutil

from sites_by_hand import main

ALL = "catalog,link,storage,host"


def trial(sites, control):
    sites.site("east", {"c1": "catalog,link", "s1": "storage", "s2": "storage", "s3": "storage"})
    image = {"a": os.urandom(1 << 20)}
    sites.load("east", "shop", image)
    sites.run("site", "backup", "east", "backup.json")
    token = sites.token("east")
    sites.stop("c1", "s1")
    shutil.rmtree(sites.home / "c1/data")
    if not control:
        shutil.rmtree(sites.home / "c1/node")

    def restore(name):
        return sites.attempt("site", "restore", "backup.json", "--dir", sites.home / name / "node")

    done, why = restore("c1")
    if not done:
        print("on a new machine:", why)
        done, why = restore("s1")
        if done:
            return True, "the backup was restored on a storage node"
        print("on a storage node:", why)
        sites.nodes["s1"]["roles"] = "catalog,storage"
        print(
            "giving that node the role:",
            sites.attempt("node", "join", "--token", token, *sites.options("s1")),
        )
        sites.run(
            "site",
            "init",
            "east",
            *sites.options("c1"),
            "--write-config",
            sites.home / "new/admin.toml",
        )
        (sites.home / "c1/data/catalog/catalog.redb").unlink()
        done, why = restore("c1")
    if not done:
        return False, f"no command can restore the backup; after a new `site init`: {why}"
    sites.start("c1"), sites.start("s1")
    sites.settle("east")
    return sites.export("east:shop@one") == image, "the backup was restored"


main(trial)
