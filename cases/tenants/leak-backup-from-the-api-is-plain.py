"""`GET /v1/backup` sends the key of the site's authority in the clear only with `plain=true`, which the control adds.

With a `key`, what it sends can be restored."""

import re

from api_calls import Api
from cluster import cluster
from verdict import CONTROL, conclude


def check() -> tuple[bool, str]:
    with cluster("--nodes", 1, "--link-nodes", 1, "--hosts", 1) as c:
        api, key = Api(c.home, "east"), c.run("site", "backup-key")
        if CONTROL:
            is_plain = "PRIVATE KEY" in str(api.ok("GET", "/v1/backup?plain=true"))
            return is_plain, f"it is plain: {is_plain}"
        public, secret = key["public"], key["secret"]
        for query in "", "?plain=false", "?key=", f"?key={secret}", f"?key={public}&plain=true":
            status, said = api.call("GET", "/v1/backup" + query)
            if status != 400 or secret in str(said):
                return False, f"{query:.30} gives {status}, with {said!s:.200}"
        backup = api.ok("GET", f"/v1/backup?key={public}")
        (c.home / "backup").write_bytes(backup)
        config = c.home / "config.toml"
        line = f'backup_key = "{secret}"'
        config.write_text(re.sub(r"(?m)^backup_key = .*$", line, config.read_text()))
        (voter, *_) = c.nodes("east", "catalog")
        c.kill(voter)
        folder = c.home / voter["name"] / "node"
        is_restored = c.works("site", "restore", c.home / "backup", "--force", "--dir", folder)
        is_hidden = b"PRIVATE KEY" not in backup
        return is_hidden and is_restored, f"it is encrypted: {is_hidden}; restored: {is_restored}"


conclude(check)
