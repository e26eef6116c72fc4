"""A catalog node that was removed as lost and returns confirms no change, since the restored site would lack it.

In the control the change is asked for only once the node has had time to hear of its removal."""

from sites_by_hand import main
from verdict import need, until


def trial(s, control):
    def at_old(*command):
        return s.run("--config", old, *command, timeout=5)

    s.site("east", {"c1": "catalog,link", "s1": "storage"})
    s.run("site", "backup", "east", "backup.json")
    old = s.home / "old.toml"
    old.write_text(s.config.read_text())
    s.stop("c1", "s1")
    s.run("site", "restore", "--force", "backup.json", "--dir", s.home / "s1/node")
    s.nodes["s1"]["roles"], s.nodes["c1"]["roles"] = "catalog,link,storage", "catalog"
    s.list_urls("east")
    s.start("s1")
    need(lambda: s.run("node", "remove", "east", "c1", "--force"), 60, "the removal", 1)
    revoked = s.home / "s1/node/revoked-keys.json"
    need(lambda: revoked.exists() and '"here": []' not in revoked.read_text(), 60, "the revocation")

    s.start("c1")
    if control:
        need(lambda: "was removed from its site" in s.log("c1"), 60, "the old node's end")
    if until(lambda: at_old("network", "set", "east", "lan", "--bridge", "br0"), 10):
        return False, f"it confirmed a network, and the site has {s.run('network', 'ls', 'east')}"
    return True, "it confirmed nothing"


main(trial)
