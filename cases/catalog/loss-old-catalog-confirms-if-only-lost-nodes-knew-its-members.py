"""A restore leaves no other catalog that confirms, though all nodes that knew of its newer members are lost.

Node c is cut off while three nodes join. Then a and b are lost, and c is restored. The restore may refuse. In the control
c is cut off once they have joined."""

from partitioned_sites import PartitionedSites, main
from verdict import need, until

ROLES = "catalog,link,storage"
NEW = ["n1", "n2", "n3"]


def trial(s: PartitionedSites, control: bool) -> tuple[bool, str]:
    s.site("east", dict.fromkeys(["a", "b", "c"], ROLES))
    need(lambda: len(s.voters("c")) == 3, 60, "three voters")
    s.run("site", "backup", "east", "backup.json")
    if not control:
        s.stop("c")
    for name in NEW:
        need(lambda: s.token("east"), 60, "the catalog")
        s.join("east", name, ROLES)
    s.list_urls("east")
    for lost in "a", "b":
        need(lambda it=lost: s.run("node", "remove", "east", it, "--force"), 60, "a removal")
        need(lambda it=lost: it not in s.voters("n1"), 90, "its seat to go")
        s.stop(lost)
    s.stop("c")
    s.cut(["c"], NEW)
    words = "site", "restore", "backup.json", "--dir", s.home / "c/node", "--force"
    is_restored, said = s.attempt(*words, "--lost", "a", "b")
    if not is_restored:
        return True, f"the restore is refused: {said}"
    confirms = bool(until(lambda: s.token("east"), 20))
    return not confirms, f"c is restored, and the old catalog confirms changes: {confirms}"


main(trial)
