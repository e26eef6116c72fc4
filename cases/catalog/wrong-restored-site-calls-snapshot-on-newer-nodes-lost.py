"""A site that is restored while all its nodes are off calls nothing lost that nodes newer than the backup may have,
until `node remove --force` gives those up. That outlasts a second restore.

In the control the other nodes run throughout."""

from newer_nodes import NEW, OLD, found, grow
from sites_by_hand import main
from verdict import need, until


def trial(s, control):
    def report():
        return " ".join(it for it in s.status("east")["problems"] if "f@one" in it)

    found(s)
    s.run("site", "backup", "east", "backup.json")
    grow(s)
    stopped = ["head"] if control else ["head", *OLD, *NEW]
    for turn in "first", "second":
        s.stop(*stopped)
        s.restore("head", "backup.json")
        for name in stopped:
            s.start(name)
        said, stopped = need(report, 90, "a survey"), ["head"]
        if not all(name in said for name in NEW):
            return False, f"after the {turn} restore: {said}"
    if s.attempt("node", "remove", "east", NEW[0])[0]:
        return False, "a node with the only copies was removed without --force"
    s.stop(*NEW)
    for name in NEW:
        s.run("node", "remove", "east", name, "--force")
    is_lost = until(lambda: (it := report()) and not any(name in it for name in NEW), 60, 1)
    return bool(is_lost), f"first: {said}; without those nodes: {report()}"


main(trial)
