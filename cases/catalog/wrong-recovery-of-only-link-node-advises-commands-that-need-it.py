"""`site recover --data` on a site's only link node either brings the API back, or names a step that can be taken.

That node has lost its `--dir`, and the other voters serve. `node remove` and `node join` need a link node, so
they alone are no way out. In the control the site has a second link node."""

import re
import shutil

from sites_by_hand import Sites, main
from verdict import need, until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    second = "catalog,link,storage" if control else "catalog,storage"
    s.site("east", {"e1": "catalog,link,storage", "e2": second, "e3": "catalog,storage"})
    need(lambda: len(s.voters("e3")) == 3, 60, "three voters")
    s.stop("e1")
    s.clear_memory("e1")
    shutil.rmtree(s.home / "e1/node")

    words = ["site", "recover", "--dir", s.home / "e1/node", "--data", s.home / "e1/data"]
    is_done, said = s.attempt(*words, timeout=200)
    if is_done:
        s.start("e1")
        return bool(until(lambda: s.status("east"), 90)), f"it says {said}"
    if re.search(r"site recover|--lost|link", str(said)):
        return True, f"it says {said}"
    removal = ["node", "remove", "east", "e1", "--force"]
    if until(lambda: s.run(*removal), 30, 1):
        return True, f"it says {said}, and the removal works"
    return False, f"it says {said}; the removal says {s.attempt(*removal)[1]}"


main(trial)
