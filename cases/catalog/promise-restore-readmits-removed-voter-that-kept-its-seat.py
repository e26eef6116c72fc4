"""A confirmed removal outlasts a restore, also of a voter that has had to keep its seat.

Of three voters, e3 is down, and e2 is removed by force. Every log is then lost. In the control e3 stays up."""

import shutil

from sites_by_hand import Sites, main
from verdict import need, until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    voters = {"e1": "catalog,link,storage", "e2": "catalog", "e3": "catalog"}
    s.site("east", voters)
    need(lambda: len(s.voters("e1")) == 3, 60, "three voters")
    s.run("site", "backup", "east", "backup.json")
    if not control:
        s.stop("e3")
    s.run("node", "remove", "east", "e2", "--force")
    if control:
        need(lambda: s.exit_status("e2") is not None, 60, "e2 to leave")
    s.stop(*voters)
    for name in voters:
        shutil.rmtree(s.home / name / "data/catalog")

    s.run("site", "restore", s.home / "backup.json", "--dir", s.home / "e1/node", "--force")
    s.start("e1")
    need(lambda: s.run("ls", "east"), 60, "the restored catalog")
    s.start("e2")
    is_out = bool(until(lambda: s.exit_status("e2") is not None, 30))
    return is_out, f"the removed voter {'stays out' if is_out else 'runs again'}"


main(trial)
