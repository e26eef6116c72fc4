"""A site that has lost three of its five storage nodes for good still answers `status`, and takes changes again after `site recover --lost`.

In the control it loses two, and needs no recovery."""

from sites_by_hand import main
from verdict import until

STORES = ("s1", "s2", "s3", "s4", "s5")


def trial(s, control):
    def add(network):
        return s.attempt("network", "set", "east", network, "--bridge", network)

    s.site("east", {"c1": "catalog,link", **dict.fromkeys(STORES, "storage")}, apart=True)
    add("before")
    lost = STORES[2 + control :]
    s.stop(*lost)
    if not control:
        done, said = add("meanwhile")
        if done or "storage nodes" not in said or s.status("east")["healthy"]:
            return False, f"with three nodes lost, a change gave: {said}"
        if "site recover" not in (problems := str(s.status("east")["problems"])):
            return False, f"status names no step that can work: {problems}"
        s.recover("c1", lost)
    if not until(lambda: add("after")[0], 60):
        return False, f"a change gives: {add('after')[1]}"
    for name in lost:
        s.run("node", "remove", "east", name, "--force")
    s.join("east", "s6", "storage")
    s.settle("east")
    found = str(s.run("network", "ls", "east"))
    return "before" in found and "after" in found, f"the site has {found}"


main(trial)
