"""An export to an empty folder works on a share that has no hard links, as it did in 0.6.0.

Needs root, sshfs and openssh-sftp-server.
"""

import os

from network_share import shared
from sites_by_hand import main
from verdict import enter_namespace


def trial(sites, control):
    sites.site("east", {"e1": "catalog,link,storage"})
    image = os.urandom(1 << 20)
    sites.load("east", "shop", {"vm": image})
    server, share = sites.home / "server", sites.home / "share"
    server.mkdir()
    share.mkdir()
    with shared(server, share, *([] if control else ["disable_hardlink"])):
        worked, reply = sites.attempt("export", "east:shop@one", share / "backup")
    is_whole = worked and (server / "backup/vm/root.raw").read_bytes() == image
    return is_whole, f"the export gave: {reply}"


enter_namespace(own_network=False)
main(trial)
