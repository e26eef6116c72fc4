"""Commands work and tell the truth, though the link node that they ask first reaches no storage. Needs root."""

import os
from subprocess import TimeoutExpired

from partitioned_sites import main
from site_reports import seen
from verdict import Refused, until


def trial(s, control):  # In the control nothing is cut.
    s.site("east", {"e1": "catalog,link", "e2": "link", "s1": "storage"})
    first, second = (f"{s.ip(name)}:" for name in ("e1", "e2"))
    text = s.config.read_text()
    s.config.write_text(text.replace(first, "\0").replace(second, first).replace("\0", second))
    if not control:
        s.cut(["e2"], ["s1"])
        if not until(lambda: "e2: cannot reach storage" in seen(s, "east"), 60, 1):
            return False, seen(s, "east")
    image = os.urandom(32 << 20)
    try:
        s.load("east", "shop", {"a": image})
        is_whole = s.run("verify", "east:shop@one")["ok"]
        is_right = is_whole and s.export("east:shop@one") == {"a": image}
        s.run("gc", "east")
    except (Refused, TimeoutExpired) as error:
        return False, str(error)
    return is_right and s.status("east")["healthy"], seen(s, "east")


main(trial)
