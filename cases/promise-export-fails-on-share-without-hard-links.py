"""An export to an empty folder works on a share that has no hard links, as it did in 0.6.0.

Needs root, sshfs and openssh-sftp-server. No ssh is used: sshfs talks to sftp-server over a socket pair.
"""

import os
import shutil
import socket
import subprocess

from sites_by_hand import main
from verdict import SetUpFailed, enter_namespace, need

SFTP_SERVER = "/usr/lib/openssh/sftp-server"


def trial(sites, control):
    if not shutil.which("sshfs") or not os.path.exists(SFTP_SERVER):
        raise SetUpFailed("this needs sshfs and openssh-sftp-server")
    sites.site("east", {"e1": "catalog,link,storage"})
    image = os.urandom(1 << 20)
    sites.load("east", "shop", {"vm": image})
    server, share = sites.home / "server", sites.home / "share"
    server.mkdir()
    share.mkdir()
    near, far = socket.socketpair()
    options = "passive" if control else "passive,disable_hardlink"
    helpers = [
        subprocess.Popen([SFTP_SERVER], stdin=far, stdout=far),
        subprocess.Popen(
            ["sshfs", "-f", "-o", options, f":{server}", share], stdin=near, stdout=near
        ),
    ]
    try:
        need(lambda: os.path.ismount(share), 10, "sshfs to mount")
        worked, reply = sites.attempt("export", "east:shop@one", share / "backup")
    finally:
        subprocess.run(["umount", "-l", share], capture_output=True)
        for helper in helpers:
            helper.kill()
            helper.wait()
    is_whole = worked and (server / "backup/vm/root.raw").read_bytes() == image
    return is_whole, f"the export gave: {reply}"


enter_namespace(own_network=False)
main(trial)
