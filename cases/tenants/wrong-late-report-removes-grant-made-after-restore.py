"""A network grant that is made after a restore stays, when a node later reports a withdrawal from before the restore.

In the control the node reports before the grant is made."""

import shutil

from sites_by_hand import main
from verdict import need, until


def trial(s, control):
    def grant(prefix):
        s.run("network", "grant", "east", "lan", "acme", "--mac-prefix", prefix)

    def grants():
        return s.run("network", "ls", "east")["networks"][0]["projects"]

    def start_host():
        s.start("h1")
        s.admit_as_logged("h1", "c1")
        s.settle("east")
        memory = s.home / "c1/node/withdrawals.json"
        until(lambda: memory.exists() and "acme" in memory.read_text(), 10)

    s.site("east", {"c1": "catalog,link,storage", "h1": "host"})
    s.run("network", "set", "east", "lan", "--bridge", "br0")
    s.run("site", "backup", "east", "backup.json")
    grant("52:54:01")
    grant("52:54:02")
    until((s.home / "h1/node/withdrawals.json").exists, 5)
    s.stop("c1", "h1")
    shutil.rmtree(s.home / "c1/data")
    shutil.rmtree(s.home / "c1/node")
    s.run(
        "site",
        "init",
        "east",
        *s.lose_config(),
        *s.options("c1"),
        "--force",
        "--backup",
        "backup.json",
        "--write-config",
        s.config,
    )
    s.start("c1")
    need(lambda: s.status("east"), 60, "the restored site")
    if control:
        start_host()
    grant("52:54:02")
    before = grants()
    if not control:
        start_host()
    return not until(lambda: grants() != before, 3), f"granted {before}, and now {grants()}"


main(trial)
