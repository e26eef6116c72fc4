"""A restore that reaches too few storage nodes is refused, names the rest and harms nothing, even if its backup lists only those that it reaches.

Needs root. In the control the backup lists them all."""

from partitioned_sites import ALL, main

OLD, NEW = ("s1", "s2"), ("s3", "s4", "s5")


def trial(s, control):
    s.site("east", dict.fromkeys(OLD, ALL))
    s.run("site", "backup", "east", "early.json")
    for name in NEW:
        s.join("east", name, ALL)
    s.list_urls("east")
    s.settle("east")
    s.run("site", "backup", "east", "late.json")
    s.cut(OLD, NEW)
    s.stop("s1")
    backup = "late.json" if control else "early.json"
    done, said = s.attempt("site", "restore", backup, "--dir", s.home / "s1/node", "--force")
    if done or "s3, s4, s5" not in said or "--lost" not in said:
        return False, f"the restore said: {said}"
    s.heal()
    s.start("s1")
    s.settle("east")
    s.run("network", "set", "east", "lan", "--bridge", "br0")
    return True, f"the site works on, and the restore said: {said}"


main(trial)
