# Expected to fail: see the README's known issues.
"""Under the packaged QEMU hook, a domain cannot dial another's monitor, not even while that one starts.
With --control it tries only afterwards."""

from concurrent.futures import ThreadPoolExecutor

from monitor_reach import dials
from two_domains import RUN, ask, launch_of, two_domains
from verdict import CONTROL, conclude, enter_namespace, need, until


def check() -> tuple[bool, str]:
    with two_domains() as c, ThreadPoolExecutor() as pool:
        launch = "launch", "east:f", "--disks-only", "--vm"
        need(lambda: c.works(*launch, "a", timeout=200), 30, "the launch")
        own, second = launch_of("a") / "q/qmp", pool.submit(c.works, *launch, "b")
        (monitor,) = need(lambda: set(RUN.glob("launches/*/q/qmp")) - {own}, 120, "b", 0.002)
        if CONTROL:
            second.result()
        has_dialled = bool(until(lambda: dials(ask, monitor), 2, 0))
        second.result()
        return not has_dialled, f"domain a dialled b's monitor: {has_dialled}"


enter_namespace()
conclude(check)
