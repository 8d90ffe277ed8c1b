"""Compares a campaign's output with the expected minimal failing sets of its first request."""

import hashlib
import json
from pathlib import Path
from typing import Any

from build import Build

EXPECTED_SIZE = 3
# Above this, only the sets are compared. The whole-run search lists a set only after it has run.
MAX_CHECKED_EXPERIMENT_COUNT = 20_000

FaultSet = frozenset[str]


def parse_sets(text: str) -> set[FaultSet]:
    return {frozenset(line.split()) for line in text.splitlines()}


def compute_digest(text: str) -> str:
    return hashlib.sha256(text.encode()).hexdigest()[:12]


def find_set_errors(actual_sets: set[FaultSet], expected_sets: set[FaultSet], complete_size: int) -> list[str]:
    """A campaign may lack only sets that are larger than `complete_size`."""
    missing_sets = [faults for faults in expected_sets - actual_sets if len(faults) <= complete_size]
    extra_sets = [faults for faults in actual_sets - expected_sets if len(faults) <= EXPECTED_SIZE]
    return [f"missing set {sorted(faults)}" for faults in missing_sets] + [
        f"unexpected set {sorted(faults)}" for faults in extra_sets
    ]


def find_outcome_errors(experiments: list[Any], expected_sets: set[FaultSet]) -> list[str]:
    """The first experiment has the first request. A superset of a failing set may have either outcome."""
    errors = []
    for experiment in experiments:
        faults = frozenset(experiment["faults"])
        is_decided = len(faults) <= EXPECTED_SIZE and not any(failing < faults for failing in expected_sets)
        if is_decided and experiment["request"] == experiments[0]["request"]:
            if (experiment["outcome"] == "pass") == (faults in expected_sets):
                errors.append(f"{sorted(faults)} has the outcome {experiment['outcome']}")
    return errors


def check_answer(build: Build, mesh_file: Path, output_directory: Path, result: Any) -> dict[str, Any]:
    """The digest lets complete runs be compared with each other where no expected file covers them."""
    listing = build.run_command("fault-sets", output_directory)
    figures: dict[str, Any] = {"set_count": len(listing.splitlines()), "errors": []}
    if result["stop_reason"] == "complete":
        figures["answer_digest"] = compute_digest(listing)
        question = f"{mesh_file.read_text()} {result['max_faults']} {result['scope']['seeds'][0]}"
        figures["question"] = f"{mesh_file.name} {compute_digest(question)}"
    elif result["stop_reason"] != "max-duration":
        figures["errors"].append(f"the stop reason is {result['stop_reason']}")
    expected_file = mesh_file.parent / "expected" / f"{mesh_file.stem}.seed1.request0.k{EXPECTED_SIZE}.txt"
    if expected_file.exists():
        expected_sets = parse_sets(expected_file.read_text())
        figures["errors"] += find_set_errors(parse_sets(listing), expected_sets, result["complete_up_to"] or 0)
        if result["stop_reason"] != "complete" and result["experiment_count"] <= MAX_CHECKED_EXPERIMENT_COUNT:
            experiments = [json.loads(line) for line in build.run_command("experiments", output_directory).splitlines()]
            figures["errors"] += find_outcome_errors(experiments, expected_sets)
    return figures
