"""A new machine can take the name of a removed voter that the catalog still needs, or is refused, and the site goes on serving.

Of three voters, e3 is down. The operator removes e2 by force, and joins its replacement as e2. In the control it has another name."""

from sites_by_hand import Sites, main
from verdict import need, until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def commits() -> bool:
        return s.attempt("project", "set", "east", "acme", "--jobs", 3, timeout=15)[0]

    s.site("east", {"e1": "catalog,link,storage", "e2": "catalog", "e3": "catalog"})
    need(lambda: len(s.voters("e1")) == 3, 60, "three voters")
    s.stop("e3")
    if not (removed := s.attempt("node", "remove", "east", "e2", "--force"))[0]:
        return commits(), f"the removal is refused: {removed[1]}"
    need(commits, 60, "the site to serve after the removal")
    s.describe("east", "new", "catalog")
    words = s.options("new")
    words[1] = "new" if control else "e2"
    has_joined, _ = s.attempt("node", "join", "--token", s.token("east"), *words)
    if has_joined:
        s.start("new")
    until(lambda: False, 5)
    serves = all(until(commits, 60, 1) for _ in range(3))
    return serves, f"it joined: {has_joined}; the site serves: {serves}"


main(trial)
