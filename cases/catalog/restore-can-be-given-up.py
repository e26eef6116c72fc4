"""The steps of docs/catalog.md, "Giving a restore up", bring back what the old voters held."""

from lost_rack import SURVIVORS, LostRack, restore_catalog_on_s1
from partitioned_sites import get, jobs_end, put
from sites_by_hand import main
from verdict import need


def trial(s, control):  # In the control no restore comes between.
    rack = LostRack(s)
    rack.start(rack.voters)
    need(lambda: rack.confirms_a_change(0), 60, "a change after the backup")
    s.stop(*rack.voters)
    if not control:
        restore_catalog_on_s1(s, lost=())
    s.stop(*SURVIVORS)
    rack.start(rack.voters)
    need(lambda: s.recover("c1", lost=("s1", "s2", "s3")), 60, "the recovery", 1)
    s.config.write_text(rack.config.read_text())
    need(lambda: s.run("site", "backup", "east", "old.json"), 60, "the old voter's backup")
    s.stop("c1")
    rack.start(("h1", *SURVIVORS))
    need(lambda: s.restore("c1", "old.json"), 60, "the others to answer", 1)
    s.start("c1")
    s.settle("east")
    jobs_end(s, "east")
    s.run("launch", "east:shop", "--disks-only")
    put(s, "east:shop", "again")
    found = str(s.run("network", "ls", "east")), get(s, "east:shop")
    return "br0" in found[0] and found[1] == "again", f"the site has {found}"


main(trial)
