"""A rebuilt site hears of a lock from a node that joined through a link node which the backup lacks too.

In the control the backup lists both."""

import re

from late_keeper import found, lock, lock_outlasts_rebuild
from sites_by_hand import Sites, main
from verdict import need


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    found(s)
    s.join("east", "e2", "link")
    s.settle("east")
    s.list_urls("east")
    # A token names the URLs of the configuration that asked for it.
    s.config.write_text(re.sub(r'urls = \["[^"]+", ', "urls = [", s.config.read_text()))
    need(lambda: s.token("east"), 60, "e2 to serve")
    s.join("east", "h", "host")
    s.settle("east")
    lock(s)
    s.stop("e2")
    # The rebuild is refused while `urls` has a machine that the backup lacks.
    s.nodes["e2"]["roles"] = ""
    s.list_urls("east")
    return lock_outlasts_rebuild(s, "newer" if control else "older")


main(trial)
