"""`node drain --wait` succeeds only once three other nodes have the node's data.

It waits for a node that is down, and its own node is lost meanwhile and removed by force. In the
control the node that was down returns instead.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from sites_by_hand import Sites, main


def trial(sites: Sites, control: bool) -> tuple[bool, str]:
    stores = {f"s{number}": "storage" for number in range(1, 5)}
    sites.site("east", {"e1": "catalog,link", **stores}, apart=True)
    sites.load("east", "shop", {"a": os.urandom(4 << 20)})
    sites.settle("east")
    sites.stop("s3")
    with ThreadPoolExecutor() as pool:
        drain = pool.submit(sites.attempt, "node", "drain", "east", "s4", "--wait", timeout=60)
        time.sleep(8)
        if control:
            sites.start("s3")
        else:
            sites.stop("s4")
            sites.run("node", "remove", "east", "s4", "--force")
        is_drained, answer = drain.result()
    found = sites.run("verify", "east:shop@one")
    return not is_drained or found["copies_min"] == 3, (
        f"the drain: {answer}; chunks by their copies {found['copies']}"
    )


main(trial)
