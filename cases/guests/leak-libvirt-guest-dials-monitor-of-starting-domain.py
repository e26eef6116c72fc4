"""Under the packaged QEMU hook, a process of QEMU's user gets no answer from another domain's monitor, not
even while that one starts, nor from the agent by posing as that monitor. With --control it tries only afterwards."""

import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from two_domains import RUN, launch_of, two_domains
from verdict import CONTROL, conclude, enter_namespace, need, until


def answer_at(socket: Path) -> str:
    """What a guest that has broken out of QEMU hears there, once it has greeted as a monitor does."""
    command = ["socat", "-t", "3", "-", f"unix:{socket},shut-none"]
    said = subprocess.run(
        command, input='{"QMP": {}}\n', capture_output=True, text=True, user="libvirt-qemu", group=0
    )
    return said.stdout


def hears_open_socket(socket: Path) -> bool:
    with subprocess.Popen(["socat", f"unix-listen:{socket},mode=660,fork", "exec:cat"]) as echo:
        try:
            return bool(until(lambda: answer_at(socket), 30))
        finally:
            echo.terminate()


def check() -> tuple[bool, str]:
    with two_domains() as c, ThreadPoolExecutor() as pool:
        launch = "launch", "east:f", "--disks-only", "--vm"
        need(lambda: c.works(*launch, "a", timeout=200), 30, "the launch")
        need(lambda: hears_open_socket(launch_of("a") / "open.sock"), 60, "the intruder to work")
        own, second = launch_of("a") / "q/qmp", pool.submit(c.works, *launch, "b", timeout=200)
        (monitor,) = need(lambda: set(RUN.glob("launches/*/q/qmp")) - {own}, 120, "b", 0.002)
        if CONTROL:
            second.result()
        dialled, posed = pool.submit(until, lambda: answer_at(monitor), 2, 0), ""
        while not second.done():
            posed += answer_at(monitor.parents[1] / "mon.sock")
        if heard := (dialled.result() or "") + posed:
            return False, f"the intruder heard {heard[:60]!r}"
        need(second.result, 0, "b's launch")
        return True, "b started, and the intruder heard nothing"


enter_namespace()
conclude(check)
