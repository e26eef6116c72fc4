"""A node that runs another release than its site is named as that, and not as down: in `status`, and in the logs.

One host is upgraded before its site, and another is forgotten. In the control all run this release from the start."""

from cluster import binary
from last_release import last_release
from sites_by_hand import Sites, main
from verdict import CONTROL, need, until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def logs_protocol(name: str) -> bool:
        return bool(until(lambda: "speaks protocol" in s.log(name), 0 if control else 30))

    def is_named() -> bool:
        said = [it for it in s.status("east")["problems"] if "forgotten" in it]
        return bool(said) and all("protocol" in it and "remove" not in it for it in said)

    s.site("east", {"e1": "catalog,link,storage", "early": "host", "forgotten": "host"})
    s.program = binary()
    s.stop("early")
    s.start("early")
    seen = {"in its own log": logs_protocol("early")}
    s.stop("e1")
    s.start("e1")
    need(lambda: s.status("east"), 60, "the upgraded site")
    seen["in status"] = bool(until(is_named, 0 if control else 30, 1))
    seen["in the site's log"] = logs_protocol("e1")

    s.stop("forgotten")
    s.start("forgotten")
    s.settle("east")
    return set(seen.values()) == {not control}, f"the other release is named: {seen}"


main(trial, None if CONTROL else last_release())
