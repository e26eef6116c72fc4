"""What a restore did not see is kept as a fork until the operator chooses.

Node c is down while an image is imported and published, and its flock deleted. Then a and b are lost, c is recovered, and they return.
Either `gc` waits, or their saved log still brings the template back. In the control the flock is kept."""

import os

from sites_by_hand import Sites, main
from verdict import need, until

ALL = "catalog,link,storage,host"
IMAGES = {"vm": os.urandom(4 << 20)}
LAUNCH = ("launch", "east:web", "--template", "base", "--disks-only")


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def read_template() -> dict[str, bytes]:
        s.attempt(*LAUNCH)
        return s.export("east:web")

    s.site("east", dict.fromkeys("cab", ALL))
    need(lambda: len(s.voters("c")) == 3, 60, "three voters")
    s.stop("c")
    need(lambda: s.load("east", "golden", IMAGES) or True, 60, "the image")
    s.run("template", "publish", "east:golden@one", "base")
    if not control:
        s.run("rm", "east:golden", "--yes")
    s.stop("a", "b")

    s.recover("c", lost=["a", "b"])
    s.start("c")
    need(lambda: s.run("ls", "east"), 60, "the recovered catalog")
    s.start("a")
    s.start("b")
    need(lambda: len(s.voters("c")) == 3, 120, "the old voters to take the recovered catalog")
    saved = need(lambda: sorted(s.home.glob("a/data/catalog/saved-*.json")), 60, "a saved log")
    need(lambda: not list(s.home.glob("*/data/catalog/unreported-*")), 60, "its report")
    problems = s.settle("east")["problems"]
    collected = [s.attempt("gc", "east")[0] for _ in range(3)]

    s.stop("a")
    s.restore("a", saved[0])
    s.start("a")
    need(lambda: s.run("ls", "east"), 60, "the saved log to serve")
    if until(lambda: read_template() == IMAGES, 30, 2):
        return True, "the saved log has brought the template back"
    return False, (
        f"status had the problems {problems}, gc ran: {any(collected)}, and the template is gone: "
        f"{s.attempt(*LAUNCH)[1]}"
    )


main(trial)
