"""A flock that was set aside gives up its writes once its data is back, also if the catalog has been restored again.

Needs cc. In the control there is no second restore."""

import os

from given_up import write_over_last_copy
from partitioned_sites import jobs_end
from sites_by_hand import main
from verdict import Refused, need

STORES = ["s1", "s2", "s3", "s4"]


def back_up_and_restore(s, backup):
    s.run("site", "backup", "east", backup)
    s.stop("head"), s.restore("head", backup), s.start("head")
    jobs_end(s, "east", 90)


def trial(s, control):
    images = {vm: bytearray(os.urandom(2 << 20)) for vm in ("a", "b")}
    s.site("east", {"head": "catalog,link,host", **dict.fromkeys(STORES, "storage")})
    s.load("east", "f", images)
    keeper = write_over_last_copy(s, STORES, images)
    back_up_and_restore(s, "first.json")
    done = need(lambda: s.run("restore", "east:f@one"), 90, "the flock to be set back")
    aside = "east:" + done["set_aside_as"].removeprefix("default/")
    if not control:
        back_up_and_restore(s, "second.json")
    s.start(keeper)
    need(lambda: s.run("stop", aside), 60, "the fold")
    snapshots = s.run("show", aside)["snapshots"]
    if snapshots:  # As `status` advises.
        s.run("restore", f"{aside}@{snapshots[-1]['name']}")
    try:
        return s.export(aside) == images, f"{aside} was exported"
    except Refused as error:
        return False, f"its snapshots are {snapshots}, and `export` says: {error}"


main(trial)
