"""A repeated `node join` leaves a certificate that works, though the link node's clock was three years behind.

The join only gives the node a rack. In the control the clock is one year behind. Needs cc."""

from sites_by_hand import Sites, main
from stepped_clock import restart_with_clocks
from verdict import until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.site("east", {"e1": "catalog,link,storage", "s2": "storage", "s3": "storage"})
    clock = restart_with_clocks(s)["e1"]
    s.settle("east")

    clock.set(-(1 if control else 3) * 365 * 86400)
    s.nodes["e1"]["more"] = ["--rack", "r1"]
    has_joined, _ = s.attempt("node", "join", "--token", s.token("east"), *s.options("e1"))
    s.stop("e1")
    s.start("e1")  # With the right time.

    answers = until(lambda: s.status("east"), 20)
    said = s.attempt("status", "east")[1]
    return bool(answers), f"joined: {has_joined}; with the clock right, status says {said!s:.200}"


main(trial)
