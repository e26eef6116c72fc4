"""An export to an empty folder works on a share that has no hard links, as it did in 0.6.0.

Needs root, sshfs and openssh-sftp-server.
"""

from network_share import prepare_export, shared
from sites_by_hand import main
from verdict import enter_namespace


def trial(sites, control):
    image, server, share = prepare_export(sites, mib=1)
    with shared(server, share, *([] if control else ["disable_hardlink"])):
        worked, reply = sites.attempt("export", "east:shop@one", share / "backup")
    is_whole = worked and (server / "backup/vm/root.raw").read_bytes() == image
    return is_whole, f"the export gave: {reply}"


enter_namespace(own_network=False)
main(trial)
