"""The driver's checks must be able to fail."""

import contextlib
import io
import unittest
from typing import Any

from answers import find_outcome_errors, find_set_errors, parse_sets
from measure import merge_options
from summarize import RECORD_FORMAT_VERSION, compute_rate, print_runs

EXPECTED_SETS = parse_sets("a\nb c\n")


def create_experiment(faults: str, outcome: str, device: str = "tv") -> dict[str, Any]:
    return {"faults": faults.split(), "outcome": outcome, "request": {"device": device}}


def summarize_digests(*digests: str) -> int:
    campaign: dict[str, Any] = {"errors": [], "command_s": 1, "command_cpu_s": 1}
    record: dict[str, Any] = {"format_version": RECORD_FORMAT_VERSION, "case": "embedded", "build": "current"}
    runs = [
        {**record, "run_id": str(index), "campaigns": [{**campaign, "answer_digest": digest}]}
        for index, digest in enumerate(digests)
    ]
    with contextlib.redirect_stdout(io.StringIO()):
        return print_runs(runs)


class ChecksTest(unittest.TestCase):
    def test_a_set_may_be_missing_only_above_the_complete_size(self) -> None:
        self.assertEqual(find_set_errors(parse_sets("a"), EXPECTED_SETS, 1), [])
        self.assertEqual(find_set_errors(parse_sets("a"), EXPECTED_SETS, 2), ["missing set ['b', 'c']"])

    def test_an_unexpected_set_is_an_error_unless_no_file_covers_its_size(self) -> None:
        actual_sets = parse_sets("a\nb c\nd e\nf g h i")
        self.assertEqual(find_set_errors(actual_sets, EXPECTED_SETS, 1), ["unexpected set ['d', 'e']"])

    def test_outcomes_are_checked_where_the_expected_sets_decide_them(self) -> None:
        undecided = [create_experiment("a b", "pass"), create_experiment("b", "violation", "phone")]
        right = [create_experiment("", "pass"), create_experiment("b c", "violation"), *undecided]
        wrong = [create_experiment("a", "pass"), create_experiment("b", "violation")]
        self.assertEqual(find_outcome_errors(right, EXPECTED_SETS), [])
        self.assertEqual(len(find_outcome_errors(right + wrong, EXPECTED_SETS)), 2)

    def test_complete_runs_of_a_case_must_agree(self) -> None:
        self.assertEqual(summarize_digests("1f", "1f"), 0)
        self.assertEqual(summarize_digests("1f", "2e"), 1)

    def test_a_rate_is_interpolated_between_samples(self) -> None:
        progress = [{"elapsed_ms": 10_000, "experiment_count": 100}, {"elapsed_ms": 20_000, "experiment_count": 400}]
        self.assertEqual(compute_rate(progress, 5, 15), 20)

    def test_an_option_without_a_value_is_kept(self) -> None:
        merged = merge_options("--no-probes --experiment-delay 36s --pack on", "--experiment-delay 2s")
        self.assertEqual("--no-probes --pack on --experiment-delay 2s", merged)
