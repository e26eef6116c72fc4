"""A backup that is restored again, once the first restore's log is gone, still waits for the nodes that it lacks.

In the control it is restored once."""

import shutil
import time

from newer_nodes import NEW, OLD, found, grow
from sites_by_hand import main
from verdict import need


def trial(s, control):
    def report():
        return " ".join(it for it in s.status("east")["problems"] if "f@one" in it)

    found(s)
    s.run("site", "backup", "east", "backup.json")
    grow(s)
    s.stop("head"), s.restore("head", "backup.json"), s.start("head")
    said = need(report, 90, "a survey")
    if not control:
        time.sleep(3)  # The newer nodes stop vouching.
        s.stop("head", *OLD, *NEW)
        for name in "head", *OLD:
            shutil.rmtree(s.home / name / "data/catalog", ignore_errors=True)
        s.restore("head", "backup.json")
        for name in "head", *OLD:
            s.start(name)
        said = need(report, 90, "the second survey")
    return all(name in said for name in NEW), said


main(trial)
