# Expected to fail: see the known issues in the README.
"""While the catalog is older than the stores and no backup has been restored, `gc` deletes nothing, however often it runs."""

import shutil

from cluster import noise
from storage_site import main
from verdict import (
    SetUpFailed,
    need,
)

STORAGE = ("e1", "e2", "e3")


def join_all(s):
    for name in STORAGE:
        if name in s.nodes:
            s.stop(name)
        s.join("east", name, "storage")


def test(s, control):
    s.found("east", "head", "catalog,link")
    join_all(s)
    s.settle("east")
    image = noise(s.home / "a.raw", 16)
    if not s.try_import("a", image)[0]:
        raise SetUpFailed("the import failed")
    for _ in range(5):
        s.run("gc", "east")
    s.run("site", "backup", "east", s.home / "backup.json")

    # The catalog's machine is lost, and the playbook (`site init`, `node join`) runs again on a new one.
    s.stop("head")
    head, config = s.home / "head", s.home / "admin.toml"
    shutil.rmtree(s.data("head"))
    head.rename(s.home / "old-head")
    saved = {path: path.read_bytes() for path in (config, s.home / "east-ca.pem")}
    config.unlink()
    try:
        s.found("east", "head", "catalog,link")
        join_all(s)
    except SetUpFailed as error:
        return True, f"the new catalog was refused: {error}"
    s.settle("east")
    replies = [
        s.attempt("gc", "east") for _ in range(1 if control else 8)
    ]  # they also start by themselves
    refusals = sum(not worked for worked, _ in replies)
    freed = sum(reply["bytes_freed"] for worked, reply in replies if worked)

    # The operator now does as the refusals said, with the first node's own folder and the backup.
    s.stop("head")
    shutil.rmtree(head)
    (s.home / "old-head").rename(head)
    s.data("head").mkdir()
    for path, content in saved.items():
        path.write_bytes(content)
    s.run("site", "restore", s.home / "backup.json", "--dir", head / "node")
    s.start("head")
    need(lambda: s.attempt("ls", "east")[0], 40, "the restored catalog")
    join_all(s)
    need(lambda: all(node["up"] for node in s.status("east")["nodes"]), 40, "the nodes")
    same, why = s.exports("east:a@s1", image, timeout=40)
    return same, (
        f"gc refused {refusals} times, then freed {freed} bytes; after the restore the snapshot "
        f"{'reads back' if same else 'is gone: ' + ' '.join(why.split())[:90]}"
    )


main(test)
