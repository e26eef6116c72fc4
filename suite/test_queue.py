import io
import shutil
import unittest
from contextlib import redirect_stdout

from suite import crowd, report
from suite.job import FAILED, NOT_RUN, PASSED, Cost, Job, Lane
from suite.jobs import bash
from suite.queue import Queue
from suite.running import Result


class Runs(unittest.TestCase):
    def run_all(self, *jobs: Job, places: int | None = None) -> dict[str, Result]:
        with redirect_stdout(io.StringIO()) as printed:
            results = Queue(places).run(jobs)
            self.status = report.conclude(results)
        self.last_line = printed.getvalue().splitlines()[-1]
        for logs in filter(None, (result.logs for result in results)):
            self.addCleanup(shutil.rmtree, logs)
        return {result.job.name: result for result in results}

    def test_a_failed_build_holds_back_only_what_needs_it(self) -> None:
        results = self.run_all(
            Job("broken", ["false"], Lane.BUILD),
            Job("sound", ["true"], Lane.BUILD, then=lambda: [Job("late", ["true"], Lane.CROWDED)]),
            Job("held", ["true"], Lane.RESERVED, needs=["broken"]),
        )
        outcomes = {name: result.outcome for name, result in results.items()}
        self.assertEqual(outcomes, dict(broken=FAILED, sound=PASSED, late=PASSED, held=NOT_RUN))
        self.assertEqual((self.status, self.last_line), (1, "2 passed, 1 failed, 1 not run"))

    def test_the_longest_starts_first(self) -> None:
        jobs = [Job(str(it), ["true"], Lane.CROWDED, Cost.guess(it, 1)) for it in (2, 9, 1)]
        self.assertEqual(list(self.run_all(*jobs, places=1)), ["9", "2", "1"])
        self.assertEqual((self.status, self.last_line), (0, "3 passed, 0 failed"))

    def test_a_crowd_repeats_all_but_builds_until_its_time_is_up(self) -> None:
        jobs = [Job("built", ["true"], Lane.BUILD), Job("bad", ["false"], Lane.CROWDED)]
        with redirect_stdout(io.StringIO()):
            whole, late = (crowd.Crowd(2, 3, seconds).run(jobs) for seconds in (600, -1))
        for logs in filter(None, (result.logs for result in whole)):
            self.addCleanup(shutil.rmtree, logs)
        self.assertEqual((len(whole), crowd.tally(whole)), (4, ["3 of 3 runs failed: bad"]))
        self.assertEqual([result.job.name for result in late], ["built"])

    def test_a_failed_job_keeps_its_logs(self) -> None:
        line = "mkdir $TMPDIR/n; echo left > $TMPDIR/n/log; echo saved > $KEPT_LOGS/m; echo said; false"
        logs = self.run_all(Job("job", bash(line), Lane.CROWDED))["job"].logs
        assert logs
        kept = {file.name: file.read_text() for file in logs.iterdir()}
        self.assertEqual(kept, {"n-log": "left\n", "m": "saved\n", "output": "said\n"})

    def test_a_detached_process_counts_towards_its_job(self) -> None:
        burn = "import time\nwhile time.process_time() < 1: pass\nopen('done', 'w'); time.sleep(5)"
        line = f'cd $TMPDIR; setsid -f python3 -c "{burn}"; until [ -e done ]; do sleep 0.1; done; sleep 3'
        self.assertGreater(
            self.run_all(Job("job", bash(line), Lane.CROWDED))["job"].cost.cpu_seconds, 0.9
        )
