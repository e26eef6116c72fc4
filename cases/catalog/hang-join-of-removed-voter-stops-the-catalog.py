"""A removed voter that the catalog still needs can be joined again, or is refused, and the site goes on serving.

Of three voters, e3 is down. The operator removes e2, which runs, by mistake, and so it keeps its seat. They undo
that with `node join` on its folder, as nodes.md says. In the control they do not join it."""

from sites_by_hand import Sites, main
from verdict import Refused, need, until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def commits() -> bool:
        if s.exit_status("e2") is not None:
            s.start("e2")
        return s.attempt("project", "set", "east", "acme", "--jobs", 3, timeout=15)[0]

    s.site("east", {"e1": "catalog,link,storage", "e2": "catalog", "e3": "catalog"})
    need(lambda: len(s.voters("e1")) == 3, 60, "three voters")
    s.stop("e3")
    s.run("node", "remove", "east", "e2", "--force")
    need(commits, 60, "the site to serve after the removal")
    joined = None
    if not control:
        try:
            joined = s.rejoin("e2")
        except Refused as error:
            joined = str(error)
    serves = all(until(commits, 45, 1) for _ in range(5))
    last = s.log("e2").splitlines()[-1]
    return serves, f"the site serves: {serves}; the join said: {joined}; e2's log ends: {last}"


main(trial)
