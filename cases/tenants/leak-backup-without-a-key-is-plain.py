"""`site backup` never writes the key of the site's authority in the clear unless it is told to.

The configuration has no `backup_key`, as after an upgrade or on a second operator's machine. The command may refuse.
In the control it has the key."""

import re

from partitioned_sites import ALL
from sites_by_hand import Sites, main


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.site("east", {"e1": ALL})
    if not control:
        s.config.write_text(re.sub(r"(?m)^backup_key = .*$", "", s.config.read_text()))
    is_done, said = s.attempt("site", "backup", "east", "backup.json")
    if not is_done:
        return not control, f"the backup is refused: {said}"
    is_plain = b"PRIVATE KEY" in (s.home / "backup.json").read_bytes()
    return not is_plain, f"the backup holds a private key in the clear: {is_plain}"


main(trial)
