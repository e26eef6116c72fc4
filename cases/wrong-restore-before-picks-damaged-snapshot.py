# Expected to fail: see the README's known issues.
"""`restore --before` does not silently replace a sound state by a snapshot that `status` calls damaged."""

import os
import time
from datetime import UTC, datetime

from bad_sectors import places_of
from partitioned_sites import ALL
from sites_by_hand import main
from verdict import need


def trial(s, control):  # In the control no chunk is lost.
    s.site("east", {"e1": ALL})
    image = os.urandom(2 << 20)
    s.load("east", "shop", {"a": os.urandom(2 << 20)}, "monday")
    s.load("east", "shop", {"a": image}, "tuesday", "--update")
    time.sleep(1)
    moment = datetime.now(UTC).isoformat()
    s.load("east", "shop", {"a": os.urandom(2 << 20)}, "wednesday", "--update")
    if not control:
        for pack, at in places_of(s, ["e1"], image[:64]):
            with open(pack, "r+b") as file:
                file.seek(at)
                file.write(bytes(64))
        s.attempt("verify", "east:shop@tuesday")
        need(lambda: "@tuesday" in str(s.status("east")["damaged"]), 60, "the damage to be known")
    is_restored, reply = s.attempt("restore", "east:shop", "--before", moment)
    if "damage" in str(reply) or (is_restored and reply["missing_bytes"]):
        return True, f"it said so: {reply}"
    need(lambda: is_restored, 0, f"the restore: {reply}")
    is_sound = s.attempt("verify", f"east:shop@{reply['snapshot']}")[0]
    verdict = "sound" if is_sound else "listed as damaged, and gave no warning"
    return is_sound, f"it restored @{reply['snapshot']}, which is {verdict}"


main(trial)
