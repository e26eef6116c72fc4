"""Counts each job's processor time. Nodes and guests detach themselves, so `wait` would miss most of it."""

import os
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

# The variable by which a job's processes are known. It names the job's folder for logs.
TAG = "KEPT_LOGS"
TICKS_PER_S = os.sysconf("SC_CLK_TCK")


@dataclass(frozen=True)
class Process:
    tag: str
    parent: int
    # With those of the children that it has waited for.
    ticks: int


class Usage:
    def __init__(self) -> None:
        self.live: dict[int, Process] = {}
        self.ended: Counter[str] = Counter()
        self.strangers: set[int] = set()
        self.scratches: dict[str, str] = {}

    def tag_of(self, pid: int) -> str:
        """libvirt clears its guests' environment, but their arguments name the job's scratch folder."""
        environment = os.fsdecode(Path(f"/proc/{pid}/environ").read_bytes())
        if tag := f"\0{environment}".partition(f"\0{TAG}=")[2].partition("\0")[0]:
            return tag
        arguments = os.fsdecode(Path(f"/proc/{pid}/cmdline").read_bytes())
        return next((tag for tag, folder in self.scratches.items() if folder in arguments), "")

    def sample(self) -> None:
        pids = {int(name) for name in os.listdir("/proc") if name.isdigit()}
        self.strangers &= pids
        live: dict[int, Process] = {}
        for pid in sorted(pids - self.strangers):
            with suppress(OSError, IndexError):  # It has just ended, or is another user's.
                fields = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()
                parent = int(fields[1])
                tag = self.live[pid].tag if pid in self.live else self.tag_of(pid)
                if tag := tag or (live[parent].tag if parent in live else ""):
                    live[pid] = Process(tag, parent, sum(map(int, fields[11:15])))
                else:
                    self.strangers.add(pid)
        for pid, process in self.live.items():
            if pid not in live and process.parent not in live:
                self.ended[process.tag] += process.ticks
        self.live = live

    def pids(self, tag: str) -> list[int]:
        return [pid for pid, process in self.live.items() if process.tag == tag]

    def cpu_seconds(self, tag: str) -> float:
        ticks = self.ended[tag] + sum(self.live[pid].ticks for pid in self.pids(tag))
        return ticks / TICKS_PER_S
