"""After a restore on a node that is left, a newer backup can be restored there too, and the site can still be administered.

In the control the newer backup is the only one that is restored."""

import os
import re

from sites_by_hand import main
from verdict import need, until


def trial(s, control):
    def restore(backup):
        s.stop("s1")
        (s.home / "s1/data/catalog/catalog.redb").unlink(missing_ok=True)
        told = s.run("site", "restore", "--force", backup, "--dir", s.home / "s1/node")
        if "token" in told:
            s.config.write_text(
                re.sub('token = ".*"', f'token = "{told["token"]}"', s.config.read_text())
            )
        s.start("s1")

    s.site("east", {"c1": "catalog,link", "s1": "storage"})
    s.run("site", "backup", "east", "older.json")
    image = {"a": os.urandom(1 << 20)}
    s.load("east", "shop", image)
    s.run("site", "backup", "east", "newer.json")
    s.stop("c1")  # Lost, with the first admin's token.
    del s.nodes["c1"]
    s.nodes["s1"]["roles"] = "catalog,link,storage"
    s.list_urls("east")
    if not control:
        restore("older.json")
        need(lambda: s.status("east"), 60, "the restored site")
    restore("newer.json")
    if until(lambda: s.export("east:shop@one", timeout=20) == image, 20, 1):
        return True, "the site can be administered"
    return False, f"the restore gave no token, and the last one gets: {s.attempt('ls', 'east')[1]}"


main(trial)
