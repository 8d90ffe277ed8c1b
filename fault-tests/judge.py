#!/usr/bin/env python3
"""Checks the history in each run directory against ldfi's promises. Exits with 1 if a promise is violated."""

import argparse
import sys
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path

import operation_checks
import result_checks
import rollback_checks
import status_checks
from run_record import RunRecord, read_run
from topology import Topology

PRINTED_VIOLATION_COUNT = 3

CHECKS: tuple[Callable[[RunRecord], Iterator[str]], ...] = (
    result_checks.check_acknowledged_results_are_exported,
    result_checks.check_acknowledgements_have_a_majority,
    status_checks.check_submissions_are_durable_and_unique,
    status_checks.check_repeated_key_gives_the_same_campaign,
    status_checks.check_restore_serves_the_backup,
    status_checks.check_reads_never_go_back,
    status_checks.check_reads_include_acknowledged_results,
    result_checks.check_findings_failed_twice,
    result_checks.check_findings_replay,
    result_checks.check_answers_equal_expected_files,
    result_checks.check_campaigns_agree_on_experiments,
    result_checks.check_campaigns_agree_on_findings,
    status_checks.check_reads_show_the_expected_verdict,
    result_checks.check_exported_results_were_reported,
    result_checks.check_tasks_are_counted_once,
    result_checks.check_experiments_are_counted_once,
    status_checks.check_no_verdict_while_degraded,
    status_checks.check_no_unread_verdict_while_degraded,
    rollback_checks.check_history_before_each_rollback,
    status_checks.check_minority_answers_no_reads,
    status_checks.check_cluster_status_shows_degradation,
    operation_checks.check_cluster_recovers,
    operation_checks.check_exit_codes,
    operation_checks.check_target_is_seen_as_deterministic,
    operation_checks.check_nightly_runs_end_as_expected,
    operation_checks.check_alert_fires_without_a_leader,
    operation_checks.check_ports_need_a_valid_certificate,
    operation_checks.check_history_is_not_vacuous,
)


def find_violations(run: RunRecord) -> dict[str, list[str]]:
    """Returns the violations by the name of their check, for the checks that fail."""
    return {check.__name__: violations for check in CHECKS if (violations := list(check(run)))}


def print_coverage(run: RunRecord) -> None:
    """Prints how much the checks had to work on."""
    degraded_read_count = sum(
        not Topology(run, read.start_ms, read.end_ms).can_complete_barrier()
        for read in run.list_answered_operations("status")
    )
    recovery_times_s = [(call.end_ms - call.start_ms) / 1000 for call in run.list_operations("recover")]
    for name, counts in (
        ("faults", Counter(fault.kind for fault in run.faults)),
        ("reports", Counter(report.disposition or "unanswered" for report in run.reports)),
        ("campaigns", Counter(campaign.workload_name for campaign in run.campaigns)),
        ("operations", Counter(operation.name for operation in run.operations)),
    ):
        print(f"{name}: {counts.total()} ({', '.join(f'{count} {key}' for key, count in counts.most_common())})")
    print(f"status reads answered while degraded: {degraded_read_count}")
    if recovery_times_s:
        print(f"longest wait for a healthy cluster: {max(recovery_times_s):.0f} s")


def judge_directory(directory: Path) -> int:
    """Prints the judgement, and returns the exit code."""
    run = read_run(directory)
    print(f"== {directory}")
    print_coverage(run)
    violations_by_check = find_violations(run)
    for check_name, violations in violations_by_check.items():
        print(f"FAILED {check_name}: {len(violations)} violations")
        for violation in violations[:PRINTED_VIOLATION_COUNT]:
            print(f"  {violation}")
    print(f"checks: {len(CHECKS) - len(violations_by_check)} passed, {len(violations_by_check)} failed")
    return 1 if violations_by_check else 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", type=Path, nargs="+", metavar="RUN_DIRECTORY")
    return max([judge_directory(directory) for directory in parser.parse_args().directories])


if __name__ == "__main__":
    sys.exit(main())
