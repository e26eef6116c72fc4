# Expected to fail: see the README's known issues.
"""A removed node is refused and exits with status 3, also if it joined after the backup that the site was restored from.

The control joins it again before removing it."""

from removed_node import judge_running_e2
from sites_by_hand import main
from verdict import need, until


def trial(s, control):
    s.site("east", {"e1": "catalog,link,storage", "s1": "storage", "s2": "storage"})
    s.run("site", "backup", "east", "backup")
    s.join("east", "e2", "link,storage")
    need(lambda: "started" in s.log("e2"), 60, "e2 to start")
    s.settle("east")
    s.restart_restored("e1", s.home / "backup")
    if control:
        s.rejoin("e2")
        s.settle("east")
    is_removed, said = s.attempt("node", "remove", "east", "e2", "--force")
    if not is_removed:
        return True, f"the removal was refused: {said}"
    if until(lambda: s.exit_status("e2") is not None, 20):
        return s.exit_status("e2") == 3, f"e2 exited with status {s.exit_status('e2')}"
    return judge_running_e2(s)


main(trial)
