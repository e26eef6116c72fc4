"""A plain `promote` takes a flock that its home has deleted, though that home was restored and lost a partner before making it.

In the control the flock is older than the restore, so north may have had it and the promotion needs --force."""

from chained_sites import chain
from partitioned_sites import jobs_end
from passed_on_holes import restore
from sites_by_hand import Sites, main
from verdict import need, until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def make() -> None:
        s.load("east", "shop", {"vm": b"imported".ljust(1 << 20, b".")})
        s.run("copy", "east:shop@one", "west")
        jobs_end(s, "east")
        s.run("rm", "east:shop", "--yes")
        need(lambda: s.run("show", "west:shop")["deleted_at_home"], 60, "west to hear of it")

    chain(s, "west", "east", "north")
    if control:
        make()
    s.run("site", "backup", "east", "backup.json")
    s.stop("north1")
    restore(s, "east", "backup.json")
    need(lambda: s.run("site", "unpair", "east", "north", "--force"), 60, "the unpairing")
    if not control:
        make()
    answers = []

    def is_answered() -> bool:
        answers.append(s.attempt("promote", "west:shop"))
        return answers[-1][0] or "site north, which was given up" in str(answers[-1][1])

    is_right = bool(until(is_answered, 30)) and answers[-1][0] != control
    return is_right, f"the promotion said: {answers[-1][1]}"


main(trial)
