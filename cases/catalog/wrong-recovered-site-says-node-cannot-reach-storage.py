"""When a catalog serves again, `status` does not blame a link node for storage nodes that died meanwhile.

The leader and two more of five voters fall silent, and one comes back after 12 s. In the control it does at once.
It watches the records that `status` goes by, since that command waits for silent nodes and so looks too seldom."""

import signal
import time

from sites_by_hand import Sites, main
from verdict import need, until

VOTERS = ["e1", "s1", "s2", "s3", "s4"]


def trial(s: Sites, control: bool) -> tuple[bool, str]:
    def blame() -> list[str]:
        nodes = s.records("east", "copy.json")["tables"]["node"]
        return [name for name, node in nodes.items() if node.get("lacks_storage")]

    s.site("east", {**dict.fromkeys(VOTERS, "storage"), "e1": "catalog,link,storage", "l": "link"})
    need(lambda: s.voters("l") == VOTERS, 60, "five voters")
    s.nodes["e1"]["roles"] = "storage"  # The client now knows only the other link node.
    s.list_urls("east")
    for name in "e1", "s2", "s3":
        s.signal(name, signal.SIGSTOP)
    time.sleep(0 if control else 12)
    s.signal("s3", signal.SIGCONT)
    said = until(blame, 15, 0.05)
    need(lambda: s.status("east"), 60, "the catalog")
    return not said, f"the nodes on record as lacking storage: {said}"


main(trial)
