"""A rollback excuses only what its command loses: until that starts, the calls in its interval keep every promise."""

from collections.abc import Iterator

import result_checks
import status_checks
from run_record import RunRecord, truncate_run

# The checks that skip rolled-back calls or reports, and need no export.
PREFIX_CHECKS = (
    status_checks.check_submissions_are_durable_and_unique,
    status_checks.check_repeated_key_gives_the_same_campaign,
    status_checks.check_reads_never_go_back,
    status_checks.check_reads_include_acknowledged_results,
    status_checks.check_reads_show_the_expected_verdict,
    status_checks.check_no_verdict_while_degraded,
    status_checks.check_no_unread_verdict_while_degraded,
    result_checks.check_tasks_are_counted_once,
)


def check_history_before_each_rollback(run: RunRecord) -> Iterator[str]:
    for command in run.list_answered_operations("cluster recover") + run.list_answered_operations("cluster restore"):
        prefix = truncate_run(run, command.start_ms)
        for check in PREFIX_CHECKS:
            yield from (f"before the {command.name} at {command.start_ms}: {violation}" for violation in check(prefix))
