"""`snapshot` and then `prune` keep the only sound snapshot of a flock whose present state is known to be damaged."""

import os

from bad_sectors import places_of
from partitioned_sites import ALL
from sites_by_hand import main
from verdict import need


def trial(s, control):  # In the control `prune` waits until `status` names the new snapshot.
    def wait_for_damage(name):
        need(lambda: f"@{name}" in str(s.status("east")["damaged"]), 90, f"damage to {name}")

    s.site("east", {"e1": ALL})
    image = os.urandom(4 << 20)
    s.load("east", "shop", {"a": os.urandom(4 << 20)}, "sound")
    s.load("east", "shop", {"a": image}, "bad", "--update")
    for pack, at in places_of(s, ["e1"], image[:64]):
        with open(pack, "r+b") as file:
            file.seek(at)
            file.write(bytes(64))
    s.attempt("verify", "east:shop@bad")
    wait_for_damage("bad")
    known = need(
        lambda: len(it := s.status("east")["damaged"]) == 2 and it, 60, "the present state"
    )
    for night in ("night1", "night2", "night3"):
        s.run("snapshot", f"east:shop@{night}")
        if control:
            wait_for_damage(night)
        pruned = s.run("prune", "east:shop", "--keep-last", 1)
        if "sound" not in pruned["kept"]:
            wait_for_damage(night)
            return False, f"with {known} damaged, prune left only the damaged {pruned['kept']}"
    return True, "the sound snapshot stayed"


main(trial)
