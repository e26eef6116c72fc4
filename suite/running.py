"""A job's process, its scratch folder, and the logs that are kept if it fails."""

import os
import re
import shutil
import subprocess
import tempfile
import time
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from suite.cases import ROOT
from suite.job import FAILED, Cost, Job, Lane
from suite.usage import TAG, Usage

LOGS = ROOT / "target/test-logs"
LOG_NAME = re.compile(r"log|.*\.(log|jsonl)")


@dataclass(frozen=True)
class Result:
    job: Job
    outcome: str
    cost: Cost
    output: str
    logs: Path | None = None


class Running:
    def __init__(self, job: Job, cores: list[int] | None = None) -> None:
        self.job, self.began = job, time.monotonic()
        self.logs = Path(tempfile.mkdtemp(prefix="log"))
        # Short, since a socket's whole path may have only 107 bytes.
        self.scratch = Path(tempfile.mkdtemp(prefix="c", dir=job.scratch_in))
        self.scratch.chmod(0o755)
        pinned = ["taskset", "--cpu-list", ",".join(map(str, cores))] if cores else []
        command = [*pinned, "timeout", "-k", 30, job.time_limit_s, *job.command]
        # A file, since a pipe would stay open for as long as any node that the job left behind.
        with open(self.logs / "output", "wb") as output:
            self.process = subprocess.Popen(
                list(map(str, command)),
                cwd=ROOT / job.cwd,
                env={**os.environ, **job.env, "TMPDIR": str(self.scratch), TAG: self.tag},
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                # Linux shares the processors by session. All builds together get one share.
                start_new_session=job.lane is not Lane.BUILD,
            )

    @property
    def tag(self) -> str:
        return str(self.logs)

    def result(self, usage: Usage) -> Result | None:
        """Clears up and returns it, once the job has ended."""
        pid, status, used = os.wait4(self.process.pid, os.WNOHANG)
        if not pid:
            return None
        self.process.returncode = os.waitstatus_to_exitcode(status)
        cpu_seconds = max(used.ru_utime + used.ru_stime, usage.cpu_seconds(self.tag))
        cost = Cost(time.monotonic() - self.began, cpu_seconds)
        output = (self.logs / "output").read_text(errors="replace").strip()
        if self.process.returncode == 124:
            output += f"\nIt was ended at its limit of {self.job.time_limit_s} s."
        outcome = self.job.judge(self.process.returncode, output)
        kept = self.keep_logs() if outcome == FAILED else None
        for folder in self.scratch, self.logs:
            shutil.rmtree(folder, ignore_errors=True)
        return Result(self.job, outcome, cost, output, kept)

    def keep_logs(self) -> Path:
        """What the job saved itself, and the logs and records that it left in its scratch folder."""
        LOGS.mkdir(parents=True, exist_ok=True)
        kept = Path(tempfile.mkdtemp(prefix=re.sub(r"\W+", "-", self.job.name) + "-", dir=LOGS))
        shutil.copytree(self.logs, kept, dirs_exist_ok=True)
        for folder, _, names in os.walk(self.scratch):
            for log in (Path(folder, name) for name in names if LOG_NAME.fullmatch(name)):
                with suppress(OSError):
                    shutil.copyfile(log, kept / "-".join(log.relative_to(self.scratch).parts))
        return kept
