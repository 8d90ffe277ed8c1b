"""The timeline of a run whose figures are known."""

import tempfile
import unittest
from pathlib import Path

from timeline import SHARES, format_shares, list_critical_path, list_intervals, measure_stages
from timeline_log import Task, build_tasks, read_events

# Job 0 opens the experiment 1 and the job 2. The experiment's result cancels that job, and opens job 3.
LEADER_STEPS = "0 opened 0 kind=job; 2 closed 0; 2 opened 1 kind=pack round=1; 2 opened 2 kind=job; 8 closed 1; " \
    "8 closed 2; 8 opened 3 kind=job; 10 closed 3"
WORKER_STEPS = "0 leased 0; 0 fetched 0; 0 started 0; 2 computed 0 cpu_us=1000000; 2 finished 0; " \
    "2 acknowledged 0 counted=true; 2 leased 1; 3 fetched 1; 3 started 1; 3 computed 1; 8 finished 1; " \
    "8 acknowledged 1 counted=true; 8 leased 3; 8 fetched 3; 8 started 3; 10 computed 3 cpu_us=2000000; " \
    "10 finished 3; 10 acknowledged 3 counted=true"


def read_tasks() -> list[Task]:
    with tempfile.TemporaryDirectory() as name:
        files = [Path(name) / "leader.log", Path(name) / "worker.log"]
        for file, steps in zip(files, (LEADER_STEPS, WORKER_STEPS)):
            file.write_text("".join(
                f"2030-01-01T00:00:{int(time_s):02}.000Z DEBUG timeline - {step} campaign=1 task={' '.join(words)}\n"
                for time_s, step, *words in map(str.split, steps.split(";"))
            ))
        return build_tasks(read_events(files))


class TimelineTest(unittest.TestCase):
    def test_the_critical_path_skips_a_cancelled_job(self) -> None:
        path = list_critical_path(read_tasks())
        self.assertEqual([("job", 1), ("pack", 1), ("job", 2)], [(task.kind, task.round_number) for task, _ in path])
        self.assertEqual([0, 1, 0, 0, 5, 0], measure_stages(*path[1]))

    def test_the_shares_include_the_idle_slot(self) -> None:
        tasks = read_tasks()
        start_s = tasks[0].opened_s
        shares = format_shares(list_intervals(tasks, start_s + 10, 2, 1), start_s, start_s + 10)
        expected_shares = {
            "computing": "15.0%",
            "off CPU": "5.0%",
            "target delay": "25.0%",
            "transferring": "5.0%",
            "awaiting solver": "20.0%",
            "awaiting experiments": "30.0%",
            "awaiting leader": "0.0%",
        }
        self.assertEqual(expected_shares, dict(zip(SHARES, shares)))
