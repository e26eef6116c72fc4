"""A folder mounted through sshfs. No ssh is used: sshfs talks to sftp-server over a socket pair. Needs root."""

import os
import shutil
import socket
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from verdict import SetUpFailed, need

SFTP_SERVER = "/usr/lib/openssh/sftp-server"


@contextmanager
def shared(folder: Path, at: Path, *options: str) -> Iterator[None]:
    if not shutil.which("sshfs") or not os.path.exists(SFTP_SERVER):
        raise SetUpFailed("this needs sshfs and openssh-sftp-server")
    near, far = socket.socketpair()
    mount = ["sshfs", "-f", "-o", ",".join(["passive", *options]), f":{folder}", at]
    helpers = [
        subprocess.Popen([SFTP_SERVER], stdin=far, stdout=far),
        subprocess.Popen(mount, stdin=near, stdout=near),
    ]
    try:
        need(lambda: os.path.ismount(at), 10, "sshfs to mount")
        yield
    finally:
        subprocess.run(["umount", "-l", at], capture_output=True)
        for helper in helpers:
            helper.kill()
            helper.wait()


def prepare_export(sites, mib: int) -> tuple[bytes, Path, Path]:
    """Makes east:shop@one. Returns its image, and two empty folders for `shared`."""
    sites.site("east", {"e1": "catalog,link,storage"})
    image = os.urandom(mib << 20)
    sites.load("east", "shop", {"vm": image})
    server, share = sites.home / "server", sites.home / "share"
    server.mkdir()
    share.mkdir()
    return image, server, share
