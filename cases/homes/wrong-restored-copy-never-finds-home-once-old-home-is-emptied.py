"""A restored site learns again where a flock has moved, though the old home has deleted what it kept.

North has a copy, and is backed up. The flock moves from east to west, east's leftover is removed, and north is restored.
A failover of west must then take the flock. In the control east keeps its leftover."""

from chained_sites import mesh, pass_on, spread
from failed_over import run_plan
from sites_by_hand import Sites, main
from verdict import need, until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def home() -> str:
        return str(s.run("show", "north:shop")["home"])

    mesh(s, "east", "west", "north")
    spread(s, "east", "north")
    s.run("site", "backup", "north", "backup.json")
    pass_on(s, "east", "west")
    need(lambda: home() == "west", 60, "north to hear of the move")
    if not control:
        s.run("rm", "east:shop", "--yes")
    until(lambda: False, 5)  # Notices that are still on their way would tell north again.
    s.restart_restored("north1", s.home / "backup.json")
    until(lambda: home() == "west", 40, 1)
    believed, state = home(), s.status("north")["state"]
    s.stop("west1")
    plan = run_plan(s, "site", "failover", "west", "north", "--force")
    return s.run("show", "north:shop")["state"] != "copy", (
        f"north was {state} and took {believed} for the home; the failover is {plan['state']} with {plan['flocks']}"
    )


main(trial)
