"""While a site has a lock, a token alone does not bring a removed node back, also if that still has a voter's seat.

Of three voters, e3 is down, and e2 is removed by force. It joins again with more roles than it had. The removal may fail
instead. In the control e3 stays up."""

import os

from sites_by_hand import Sites, main
from verdict import need


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.site("east", {"e1": "catalog,link,storage", "e2": "catalog", "e3": "catalog"})
    need(lambda: len(s.voters("e1")) == 3, 60, "three voters")
    s.load("east", "f", {"vm": os.urandom(4096)})
    s.run("lock", "east:f@one", "--until", "30d")
    if not control:
        s.stop("e3")
    is_removed, said = s.attempt("node", "remove", "east", "e2", "--force")
    if not is_removed:
        return not control, f"the removal is refused: {said}"
    if control:
        need(lambda: s.exit_status("e2") is not None, 60, "e2 to leave")
    token = need(lambda: s.token("east"), 60, "a token")
    s.nodes["e2"]["roles"] = "catalog,storage"
    has_joined, said = s.attempt("node", "join", "--token", token, *s.options("e2"))
    return not has_joined, f"the removed node joined with no `node admit`: {has_joined}; {said}"


main(trial)
