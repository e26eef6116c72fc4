"""A partner that still runs a flock under an overruled term does not leave it with no home, when the site that overruled it is restored. Needs root.

Only north has heard that east took the flock back. In the control west has heard too."""

from chained_sites import mesh, spread
from held_hand_over import runs, write_at_both
from partitioned_sites import jobs_end, main
from verdict import need, until


def trial(s, control):
    def launch():
        return s.run("launch", "east:shop", "--disks-only")

    mesh(s, "east", "west", "north")
    spread(s, "east", "west", "north")
    s.run("site", "backup", "east", "backup.json")
    s.run("promote", "west:shop", "--force")
    s.run("launch", "west:shop", "--disks-only")
    jobs_end(s, "west")
    if not control:
        s.cut(["west1"], ["east1", "north1"], "alone")
    s.run("promote", "east:shop", "--force")
    need(lambda: s.run("show", "north:shop")["home"] == "east", 30, "north to hear")
    need(lambda: runs(s, "west") != control, 30, "west to hear")
    s.stop("east1")
    s.cut(["west1"], ["north1"])
    if not control:
        s.heal("alone")
    s.restore("east1", s.home / "backup.json")
    s.start("east1")
    if until(launch, 15, 1) and runs(s, "west"):
        return write_at_both(s, "east", "west")
    s.heal()
    need(lambda: s.run("copy", "north:shop@one", "west"), 60, "a letter that tells west")
    if until(launch, 45, 1):
        return not runs(s, "west"), "east launches it"
    return False, f"it is {[s.run('show', f'{it}:shop')['state'] for it in ('east', 'west')]}"


main(trial)
