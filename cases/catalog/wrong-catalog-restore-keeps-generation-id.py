"""Restoring a catalog can take a guest's disks back, so the guest gets a new generation id."""

import re
from pathlib import Path

from real_guests import killing_qemus, qemus, vm
from sites_by_hand import main
from verdict import need


def trial(s, control):  # In the control nothing is restored, so the id stays.
    def boot() -> str:
        need(lambda: s.run("launch", "east:shop"), 60, "the launch")
        (pid,) = need(lambda: qemus(s), 60, "the guest")
        (given,) = re.findall(r"vmgenid,guid=([-\w]+)", Path(f"/proc/{pid}/cmdline").read_text())
        s.run("stop", "east:shop", "--force")
        return given

    s.found_pair()
    (s.home / "shop.toml").write_text('name = "shop"\n' + vm(s.home, "web"))
    s.run("import", "shop.toml", "east")
    s.run("site", "backup", "east", "backup")
    before = boot()
    if not control:
        s.restart_restored("e1", "backup")
    after = boot()
    return (before == after) == bool(control), f"the id was {before}, and is {after}"


main(killing_qemus(trial))
