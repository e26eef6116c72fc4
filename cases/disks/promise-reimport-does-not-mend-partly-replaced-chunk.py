"""Importing a snapshot's own image again mends it, also if an update replaced a part of the lost chunk."""

import os
import time

from storage_site import main
from verdict import SetUpFailed, until


def trial(s, control):
    s.site("east", {"e1": "catalog,link", "s1": "storage", "s2": "storage", "s3": "storage"})
    image, at = bytearray(os.urandom(8 << 20)), 5 << 20
    s.load("east", "a", {"vm": bytes(image)}, "s1")
    changed = at + (1 << 20 if control else 4096)
    for block in (changed, changed - 8192):  # On both sides, wherever the chunk's ends are.
        image[block : block + 4096] = os.urandom(4096)
    s.load("east", "a", {"vm": bytes(image)}, "s2", "--update")
    s.run("rm", "east:a@s1", "--yes")
    time.sleep(2)
    for name in ("s1", "s2", "s3"):
        for pack in (s.data(name) / "store/packs").iterdir():
            if (found := pack.read_bytes().find(image[at : at + 64])) >= 0:
                with open(pack, "r+b") as file:
                    file.seek(found)
                    file.write(bytes(64))
    if s.attempt("verify", "east:a@s2")[0] or not until(lambda: s.status("east")["damaged"], 20):
        raise SetUpFailed("the loss was not noticed")
    s.load("east", "again", {"vm": bytes(image)})
    s.load("east", "a", {"vm": bytes(image)}, "s3", "--update")
    mended = until(lambda: not s.status("east")["damaged"], 30, 1)
    return (
        bool(mended),
        f"30 s after importing the same image under both names, damaged = {s.status('east')['damaged']}; export: {s.attempt('export', 'east:a@s2', s.home / 'out')}",
    )


main(trial)
