"""The catalog serves while most voters are up, also if one of them was off when the others joined.

In the control it is stopped only after they have joined."""

from sites_by_hand import Sites, main
from verdict import need, until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.found("east", "e1", "catalog,link")
    s.join("east", "e2", "catalog")
    s.join("east", "e3", "catalog")
    need(lambda: len(s.voters("e3")) == 3, 60, "three voters")
    s.run("node", "maintenance", "east", "e3", "on")
    if not control:
        s.stop("e3")
    s.join("east", "e4", "catalog,link")
    s.join("east", "e5", "catalog")
    s.join("east", "e6", "catalog")
    s.list_urls("east")
    need(lambda: len(s.voters("e4")) == len(s.voters("e5")) == 5, 50, "five voters")
    s.token("east")
    s.stop("e1", "e2", "e3")
    s.start("e3")
    serves = bool(until(lambda: s.run("node", "token", "east", timeout=10), 30))
    return serves, f"with three of five voters up, the catalog serves: {serves}"


main(trial)
