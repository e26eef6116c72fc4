"""An unpairing that was confirmed outlasts a restore at the other site too, though that one's `--dir` was full.

East ends the pairing at both sites. West then loses its catalog, and is restored from an earlier backup. Either the
unpairing fails, or west no longer trusts east. In the control west's folder has room."""

import shutil
import subprocess

from chained_sites import chain
from partitioned_sites import ALL
from sites_by_hand import Sites, main
from small_disks import shrink_to_contents
from verdict import enter_namespace, shell


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    folder = sites.home / "west1/node"
    folder.mkdir(parents=True)
    shell("mount", "-t", "tmpfs", "-o", "size=8m,mode=700", "tmpfs", folder)
    try:
        chain(sites, "east")
        sites.site("west", {"west1": ALL})
        sites.run("site", "pair", "east", "west")
        sites.run("site", "backup", "west", "backup.json")
        if not control:
            shrink_to_contents(folder)
        is_confirmed, said = sites.attempt("site", "unpair", "east", "west")
        if not is_confirmed:
            return not control, f"the unpairing failed: {said}"
        if control:
            sites.settle("west")
        sites.stop("west1")
        shutil.rmtree(sites.home / "west1/data/catalog")
        shell("mount", "-o", "remount,size=8m", folder)
        trusted = sites.restore("west1", sites.home / "backup.json")["paired_sites"]
        return not trusted, f"the unpairing was confirmed, and the restored west trusts {trusted}"
    finally:
        sites.stop(*sites.nodes)
        subprocess.run(["umount", folder])


enter_namespace()
main(trial)
