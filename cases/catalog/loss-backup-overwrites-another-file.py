"""`site backup` replaces only an empty file or a backup of the same site, also with just the public half of its key.

The other files are another site's backups, a backup of an earlier site of the same name, and a disk image. The control names
only the files that may be replaced."""

import os
import re

from chained_sites import chain, rebuild
from sites_by_hand import Sites, main


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    chain(s, "east")
    chain(s, "west")
    s.run("site", "backup", "east", "earlier")
    s.stop("east1")
    rebuild(s, "east")
    for site in "east", "west":
        s.run("site", "backup", site, f"{site}-encrypted")
        s.records(site, f"{site}-plain")
    (s.home / "image").write_bytes(os.urandom(1 << 20))
    (s.home / "empty").touch()
    public = f'backup_key = "{s.run("site", "backup-key")["public"]}"'
    s.config.write_text(re.sub(r"(?m)^backup_key = .*$", public, s.config.read_text()))

    own = ["east-encrypted", "east-plain", "empty"]
    others = [] if control else ["west-encrypted", "west-plain", "earlier", "image"]
    replaced, succeeded = [], []
    for name in own + others:
        before = (s.home / name).read_bytes()
        succeeded += [name] * s.attempt("site", "backup", "east", name)[0]
        replaced += [name] * ((s.home / name).read_bytes() != before)
    return replaced == succeeded == own, f"it replaced {replaced}, and succeeded for {succeeded}"


main(trial)
