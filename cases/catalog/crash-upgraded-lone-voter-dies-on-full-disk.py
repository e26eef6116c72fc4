"""A lone voter whose disk is full starts on the folders that 0.6.0 left, and takes deletions."""

import json
import os
import re
import shutil
import time
from contextlib import suppress

from storage_site import main
from verdict import enter_namespace, shell

# The stored site's addresses are fixed.
enter_namespace()


def unpack_onto(s, root):
    """Gives `root` the node's folder and its catalog. Its chunks and journals stay elsewhere."""
    stored = s.home / "stored"
    stored.mkdir()
    shell("tar", "-xf", "crates/flockshift/tests/releases/0.6.0.tar.xz", "-C", stored)
    shutil.copytree(stored / "east-1", root, dirs_exist_ok=True)
    for folder in "data/store", "data/journal":
        shell("mount", "--bind", stored / "east-1" / folder, root / folder)
        s.mounts.insert(0, root / folder)
    settings = root / "node/node.toml"
    settings.write_text(
        re.sub(r'data_dir = ".*"', f'data_dir = "{root}/data"', settings.read_text())
    )
    settings.write_text(settings.read_text().replace('data_mount = "/"', f'data_mount = "{root}"'))
    shutil.copy(stored / "config.toml", s.config)
    authority = shutil.copy(stored / "east-ca.pem", s.home)

    # The stored certificate may have run out.
    key, certificate = stored / "key.pem", root / "node/cert.pem"
    key.write_text(
        json.loads((stored / "east.json").read_text())["tables"]["authority"]["site"]["key_pem"]
    )
    sign = "openssl", "x509", "-in", certificate, "-out", certificate, "-copy_extensions", "copy"
    shell(*sign, "-x509toreq", "-key", root / "node/key.pem")
    shell(*sign, "-req", "-CA", authority, "-CAkey", key)


def trial(s, control):
    root, image = s.home / "east-1", s.home / "disk.img"
    root.mkdir()
    shell("mkfs.ext4", "-q", "-m0", image, "400M")
    shell("mount", "-o", "loop", image, root)
    s.mounts.append(root)
    unpack_onto(s, root)
    for n, size in enumerate([1 << 20, 4096, 1024, 1024] * (not control)):
        with open(root / f"other-program-{n}", "wb", buffering=0) as f:
            with suppress(OSError):
                while f.write(bytes(size)):
                    pass
            os.fsync(f.fileno())
    s.open_log = lambda name: (s.home / f"{name}.log").open("ab")
    s.describe("east", "east-1", "storage,catalog,link")
    s.start("east-1")
    time.sleep(5)
    is_deleted, said = s.attempt("rm", "east:flock0@s1", "--yes", timeout=40)
    last = (s.home / "east-1.log").read_text().strip().splitlines()[-1]
    is_running = s.exit_status("east-1") is None
    return is_deleted and is_running, f"`rm` said {said}; last log line: {last[-200:]}"


main(trial)
