"""After `site recover --lost` for the only link node, the API serves once the nodes in `to_start` are started.

The site is being renumbered as docs/installing.md says: e2 has repeated `node join` with a new address, and
has yet to restart. In the control it keeps its address."""

import json
import re

from sites_by_hand import Sites, main
from verdict import need, until


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.site("east", {"e1": "catalog,link,storage", "e2": "catalog,storage", "e3": "catalog,storage"})
    need(lambda: len(s.voters("e2")) == 3, 60, "three voters")
    hosts = [s.nodes["e2"]["address"].split(":")[0], f"{s.net}.50"]
    if not control:
        s.nodes["e2"]["address"] = f"{hosts[1]}:{s.port}"
        s.rejoin("e2")
    s.stop("e1")
    is_done, said = s.attempt("site", "recover", "--dir", s.home / "e2/node", "--lost", "e1")
    if not is_done:
        return "restart" in str(said), f"it says {said}"
    if "e2" in said["to_start"]:
        s.stop("e2")
        s.start("e2")
    urls = json.dumps([f"https://{host}:{s.port + 1}" for host in hosts])
    s.config.write_text(re.sub(r"(?m)^urls = .*$", f"urls = {urls}", s.config.read_text()))
    serves = bool(until(lambda: s.status("east"), 60, 1))
    is_logged = "cannot take the link role" in s.log("e2")
    return serves or is_logged, f"it says {said}; the API serves: {serves}; logged: {is_logged}"


main(trial)
