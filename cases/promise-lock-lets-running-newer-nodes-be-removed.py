# Expected to fail: see the README's known issues.
"""While a site has a lock, `node remove --force` refuses a running storage node, also one that a restored backup lacks.

The control restores nothing."""

from newer_nodes import NEW, found, grow
from sites_by_hand import main
from verdict import need, until


def trial(s, control):
    found(s)
    s.run("lock", "east:f@one", "--until", "30d")
    s.run("site", "backup", "east", "backup")
    grow(s)
    if not control:
        s.stop("head")
        s.restore("head", s.home / "backup")
        s.start("head")
        need(lambda: s.token("east"), 60, "the restored catalog")
    removed = [name for name in NEW if s.attempt("node", "remove", "east", name, "--force")[0]]
    if not removed:
        return True, "each removal was refused"

    def losses():
        return [it for it in s.status("east")["problems"] if "every copy" in it]

    return False, f"the running {removed} were removed, and status says {until(losses, 15)}"


main(trial)
