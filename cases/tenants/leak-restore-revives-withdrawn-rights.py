"""Network grants and pairings that were withdrawn after a backup stay withdrawn, and the restore names those that it brings back."""

import shutil

from partitioned_sites import ALL
from sites_by_hand import main
from verdict import until

PROJECTS = {
    "kept": "52:54:01",
    "narrowed": "52:54:02",
    "regranted": "52:54:03",
    "revoked": "52:54:04",
}


def trial(sites, control):  # In the control the backup is taken after the withdrawals.
    def grant(project, prefix, network="lan"):
        sites.run("network", "grant", "east", network, project, "--mac-prefix", prefix)

    def rights():
        networks = sites.run("network", "ls", "east")["networks"]
        grants = {
            f"{one['name']}/{p}:{mac}" for one in networks for p, mac in one["projects"].items()
        }
        return grants, [pair["site"] for pair in sites.status("east")["link"]["paired"]]

    def restore():
        sites.stop("e1")
        (sites.home / "e1/data/catalog/catalog.redb").unlink()
        told = sites.run(
            "site", "restore", "--force", "backup.json", "--dir", sites.home / "e1/node"
        )
        sites.start("e1")
        return told.get("grants"), told.get("paired_sites")

    sites.site("east", {"e1": "catalog,link", "s1": "storage"})
    sites.site("west", {"w1": ALL})
    sites.run("site", "pair", "east", "west")
    for network in ("lan", "removed", "rebridged"):
        sites.run("network", "set", "east", network, "--bridge", f"br-{network}")
        grant("kept", PROJECTS["kept"], network)
    for project, prefix in PROJECTS.items():
        grant(project, prefix)
    sites.run("network", "revoke", "east", "lan", "regranted")
    grant("regranted", PROJECTS["regranted"])
    sites.run("site", "backup", "east", "backup.json")

    sites.run("network", "revoke", "east", "lan", "revoked")
    grant("narrowed", "52:54:02:01")
    sites.run("network", "rm", "east", "removed")
    sites.run("network", "set", "east", "rebridged", "--bridge", "br-other")
    sites.stop("w1")
    shutil.rmtree(sites.home / "w1")
    sites.config.write_text(sites.config.read_text().split("[sites.west]")[0])
    sites.site("west", {"w2": ALL})
    sites.run("site", "pair", "east", "west", "--replace")
    owed = {"lan/kept:52:54:01", "lan/regranted:52:54:03"}, []
    if control:
        owed = rights()
        sites.run("site", "backup", "east", "backup.json")
    memories = [sites.home / name / "node/withdrawals.json" for name in ("e1", "s1")]
    until(lambda: all(one.exists() and "pairing" in one.read_text() for one in memories), 20)

    named = restore()
    if not until(lambda: rights() == owed, 60):
        return False, f"after the restore the site has {rights()}"
    if named != (sorted(one.split(":")[0] for one in owed[0]), owed[1]):
        return False, f"the restore named {named}, and the site has {rights()}"
    sites.stop("e1")
    memories[0].unlink()  # Only the storage node remembers.
    restore()
    if not until(lambda: rights() == owed, 60):
        return False, f"after the storage node's report the site has {rights()}"
    sites.run("site", "pair", "east", "west")
    return rights()[1] == ["west"], f"the site has {rights()}"


main(trial)
