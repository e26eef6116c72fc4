"""The steps of docs/catalog.md, "Giving a restore up", bring back what the old voter held."""

from lost_rack import SURVIVORS, LostRack
from partitioned_sites import get, jobs_end, put
from sites_by_hand import main
from verdict import need


def trial(s, control):  # In the control no restore comes between.
    rack = LostRack(s)
    s.start("c1")
    need(lambda: rack.confirms_a_change(0), 60, "a change after the backup")
    s.stop("c1")
    if not control:
        rack.restore(removed=())
        s.stop("s1")
        s.start("c1")
        memory = s.home / "c1/node/restored.json"
        need(memory.exists, 60, "the old voter to hear of the restore")
        s.stop("c1")
        memory.unlink()
    s.stop(*SURVIVORS)
    s.start("c1")
    s.config.write_text(rack.config.read_text())
    need(lambda: s.run("site", "backup", "east", "old.json"), 60, "the old voter's backup")
    s.stop("c1")
    s.restore("c1", "old.json")
    for name in (*rack.names, *SURVIVORS):
        s.start(name)
    s.settle("east")
    jobs_end(s, "east")
    s.run("launch", "east:shop", "--disks-only")
    put(s, "east:shop", "again")
    found = str(s.run("network", "ls", "east")), get(s, "east:shop")
    return "br0" in found[0] and found[1] == "again", f"the site has {found}"


main(trial)
