"""The operator's word is true: east is down when the failover is given. docs/plans.md: "If east returns meanwhile, the
flocks that are left fail, and stay there". West answers east's question, so it knows that east is back.

East comes back behind a firewall that drops calls to its WAN port. In the control there is no firewall."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from chained_sites import mesh
from failed_over import FAILOVER, copied, served
from nbd import NbdError
from partitioned_sites import PartitionedSites, jobs_end, main, put
from verdict import need, until


def trial(s: PartitionedSites, control: bool) -> tuple[bool, str]:
    def confirms(site: str) -> bool:
        with suppress(NbdError, OSError, TypeError):
            if served(s, f"{site}:shop"):
                put(s, f"{site}:shop", f"written at {site}")
                return True
        return False

    def both() -> bool:
        return confirms("west") and confirms("east")

    mesh(s, "east", "west")
    copied(s, "shop")
    jobs_end(s, "east")
    s.stop("east1")
    time.sleep(7)
    if not control:
        s.drop([f"meta skgid {s.group('west1')} ip daddr {s.ip('east1')} th dport {s.port + 2}"])
    with ThreadPoolExecutor() as pool:
        failover = pool.submit(s.attempt, *FAILOVER)
        time.sleep(2)
        s.start("east1")
        need(lambda: s.run("ls", "east"), 60, "east")
        is_done, said = failover.result()
    if not until(both, 5, 1):
        return True, f"one writer, and the failover said: {said!s:.200}"
    time.sleep(45)
    return False, (
        f"the failover is done: {is_done}, and both sites confirm writes. They still do 45 s later: {both()}. "
        f"East's problems: {s.status('east')['problems']}"
    )


main(trial)
