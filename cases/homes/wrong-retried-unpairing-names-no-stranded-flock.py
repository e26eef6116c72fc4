"""`site unpair --force` names the flocks that it strands, also if its first reply is lost and the command line asks again.

The connection to the link node breaks once, just after the pairing has ended. In the control it holds."""

import os
import threading

from dying_proxy import front
from sites_by_hand import Sites, main
from verdict import need


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    s.found_pair()
    s.load("east", "shop", {"db": os.urandom(16 << 20)})
    s.run("link", "cap", "east", "west", "100kbit")
    s.run("move", "east:shop", "west", "--disks-only")
    need(lambda: s.run("show", "west:shop")["depends_on_source"], 0, "an arriving flock")
    s.stop("e1")
    has_broken = threading.Event()

    def breaks() -> bool:
        if control or has_broken.is_set():
            return False
        if all(job["ended"] for job in s.run("job", "ls", "west")["jobs"]):
            has_broken.set()
        return has_broken.is_set()

    host, port = s.nodes["w1"]["address"].split(":")
    api, config = int(port) + 1, s.home / "proxied.toml"
    proxy = front(None, host, api, breaks, returns=True)
    config.write_text(s.config.read_text().replace(f"{host}:{api}", f"{host}:{proxy}"))
    is_done, said = s.attempt("site", "unpair", "west", "east", "--force", "--config", config)
    need(lambda: control or has_broken.is_set(), 0, "the connection to break")
    return "shop" in str(said), f"the command succeeded: {is_done}, and said {said}"


main(trial)
