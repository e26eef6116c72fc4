"""A `site init` that could not write its client configuration works when it is repeated with a path that it can write.

In the control there is no first try."""

from sites_by_hand import Sites, main
from verdict import need, until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.describe("east", "e1", "catalog,link,storage")
    init = ["site", "init", "east", *s.options("e1"), "--write-config"]
    if not control:
        (s.home / "gone").symlink_to(s.home / "unmounted/disk")
        is_done, said = s.attempt(*init, "gone/admin.toml")
        need(lambda: not is_done, 0, "the first try to fail")
        print(said)
    is_done, said = s.attempt(*init, s.config)
    if not is_done:
        return False, f"the repeat was refused: {said}"
    s.start("e1")
    serves = bool(until(lambda: s.status("east"), 90))
    return serves, f"the site serves: {serves}"


main(trial)
