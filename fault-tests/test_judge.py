"""Each check of the judge fails on a history that violates its promise, and none fails on a legal history."""

import unittest
from dataclasses import replace
from typing import Any

from history import Fault, Json, Operation
from judge import CHECKS, find_violations
from load import get_replay_identity
from rollback import mark_rolled_back_operations
from run_record import Campaign, Experiment, Export, Judgement, Report, RunRecord, mark_rolled_back_report
from workloads import WORKLOADS

COORDINATORS = ["c0", "c1", "c2"]
KEY = {"key": "key", "workload": "probe"}
EXPECTED_SETS = sorted(WORKLOADS["probe"].read_expected_sets(1))
EXPERIMENT = Experiment(1, (), EXPECTED_SETS[0])
JUDGEMENT = Judgement("violation", "reason", "digest")
FINDING = {"id": "f", "kind": "violation", "reason": "reason", "evidence_digest": "digest"} | {
    "seed": 1,
    "request": {},
    "faults": list(EXPERIMENT.faults),
    "affected_request_count": 2,
    "fault_set_count": 1,
}
RUNNING = {"id": 1, "key": "key", "verdict": None, "complete_up_to": None, "experiment_count": 1, "elapsed_ms": 0}
ENDED = RUNNING | {"verdict": "bugs-found", "complete_up_to": 1, "stop_reason": "complete", "findings": [FINDING]}
EXPORT = Export(ENDED, EXPECTED_SETS, [(EXPERIMENT, JUDGEMENT)])
CAMPAIGN = Campaign(1, "key", "probe", 10_000, 11_000, EXPORT)
RESULT = Report("w0", 1, 1, EXPERIMENT, JUDGEMENT, 12_000, 12_100, "counted")
CONFIRMATION = Report("w0", 1, 2, EXPERIMENT, JUDGEMENT, 20_000, 20_100, "counted")
CONNECTION = Operation("connect", 0, 1, 0, {"port_key": "raft_port", "credentials": "client"}, False)
SUBMISSION = Operation("submit", 10_000, 11_000, 0, KEY, 1)
REPLAY = Operation("replay", 42_000, 43_000, 0, {"identity": get_replay_identity("probe", FINDING)})


def create_status(start_ms: int, *statuses: Json, host: str | None = None) -> Operation:
    return Operation("status", start_ms, start_ms + 1000, 0, response=list(statuses), host=host)


# The last result is sent at 20 s. The verdict is absent at 30 s and visible at 41 s.
LEGAL_RUN = RunRecord(
    coordinators=COORDINATORS,
    standbys=["s0"],
    worker_count=2,
    min_workers=2,
    faults=[Fault("kill", ["c2"], 15_000, 39_000)],
    operations=[
        CONNECTION,
        SUBMISSION,
        create_status(30_000, RUNNING),
        create_status(40_000, ENDED),
        Operation("drain", 44_000, 45_000, 0),
        REPLAY,
    ],
    reports=[RESULT, CONFIRMATION],
    campaigns=[CAMPAIGN],
)


def add_records(**records: Any) -> RunRecord:
    changes: dict[str, Any] = {name: [*getattr(LEGAL_RUN, name), record] for name, record in records.items()}
    return replace(LEGAL_RUN, **changes)


def change_export(**changes: Any) -> RunRecord:
    return replace(LEGAL_RUN, campaigns=[replace(CAMPAIGN, export=replace(EXPORT, **changes))])


def add_nightly_run(expected_sets: list[str] | None, end_ms: int = 1000, **changes: Any) -> RunRecord:
    expected = {"key": "nightly", "stop_reason": "complete", "fault_sets": expected_sets, "max_time_s": 1}
    actual = {"stop_reason": "complete", "verdict": "bugs-found", "fault_sets": ["a"]}
    response = {**actual, "replay_exit_codes": [0], "missing_phrases": [], **changes}
    return add_records(operations=Operation("run", 0, end_ms, 1, expected, response))


def add_restore(start_ms: int, end_ms: int, *operations: Operation, report: Report | None = None) -> RunRecord:
    """Adds a backup that starts at start_ms and a restore that ends at end_ms, as read_run would load them."""
    faults = [*LEGAL_RUN.faults, Fault("rollback", [], start_ms, end_ms)]
    commands = [Operation("cluster backup", start_ms, start_ms + 1, 0), Operation("cluster restore", end_ms, end_ms, 0)]
    return replace(
        LEGAL_RUN,
        faults=faults,
        operations=mark_rolled_back_operations(faults, [*LEGAL_RUN.operations, *commands, *operations]),
        reports=[mark_rolled_back_report(faults, each) for each in (*LEGAL_RUN.reports, report) if each],
    )


def add_second_campaign(**changes: Any) -> RunRecord:
    return add_records(campaigns=replace(CAMPAIGN, campaign_id=2, key="second", export=replace(EXPORT, **changes)))


def add_verdict_time(verdict_ms: int) -> RunRecord:
    """Adds reads with a second campaign, whose elapsed_ms shows that the verdict was proposed by verdict_ms."""

    def create_read(end_ms: int, status: Json) -> Operation:
        other = RUNNING | {"id": 2, "key": "second", "elapsed_ms": end_ms - 12_000}
        return create_status(end_ms - 1000, status | {"elapsed_ms": min(end_ms, verdict_ms) - 11_000}, other)

    reads = [create_read(22_000, RUNNING), create_read(23_000, RUNNING), create_read(41_000, ENDED)]
    return replace(LEGAL_RUN, operations=[*LEGAL_RUN.operations, *reads])


LATE_SUBMISSION = Operation("submit", 51_000, 52_000, 0, {"key": "late", "workload": "probe"}, 2)
REPEATED_RESULT = replace(RESULT, sent_ms=14_000, acknowledged_ms=14_100)
OTHER_EXPERIMENT = EXPERIMENT._replace(faults=())
ILLEGAL_RUNS = {
    "check_acknowledged_results_are_exported": [
        change_export(experiments=[]),
        change_export(experiments=[(EXPERIMENT, JUDGEMENT._replace(outcome="pass"))]),
    ],
    "check_acknowledgements_have_a_majority": [
        add_records(faults=Fault("one-way-partition", ["c0"], 19_000, 21_000, ["c1"])),
    ],
    "check_submissions_are_durable_and_unique": [
        add_records(operations=create_status(13_000)),
        add_records(operations=create_status(13_000, RUNNING | {"id": 2}, RUNNING)),
    ],
    "check_repeated_key_gives_the_same_campaign": [add_records(operations=replace(SUBMISSION, response=2))],
    "check_restore_serves_the_backup": [
        add_restore(50_000, 55_000, LATE_SUBMISSION, create_status(60_000, ENDED, RUNNING | {"id": 2, "key": "late"})),
    ],
    "check_reads_never_go_back": [
        add_records(operations=create_status(50_000, RUNNING)),
        add_restore(50_000, 55_000, create_status(60_000, RUNNING)),
    ],
    "check_reads_include_acknowledged_results": [
        add_records(operations=create_status(13_000, RUNNING | {"experiment_count": 0})),
    ],
    "check_findings_failed_twice": [replace(LEGAL_RUN, reports=[RESULT, replace(RESULT, disposition="duplicate")])],
    "check_findings_replay": [
        add_records(operations=replace(REPLAY, exit_code=1)),
        replace(LEGAL_RUN, operations=LEGAL_RUN.operations[:-1]),
    ],
    "check_answers_equal_expected_files": [
        change_export(fault_sets=EXPECTED_SETS[1:]),
        change_export(fault_sets=[*EXPECTED_SETS, ("crash:other.0",)]),
        change_export(result=ENDED | {"verdict": "no-bug"}),
        change_export(result=ENDED | {"verdict": "incomplete", "stop_reason": "internal-error"}),
    ],
    "check_reads_show_the_expected_verdict": [
        add_records(operations=create_status(50_000, ENDED | {"verdict": "no-bug"})),
    ],
    "check_exported_results_were_reported": [
        change_export(experiments=[*EXPORT.experiments, (OTHER_EXPERIMENT, JUDGEMENT)]),
    ],
    "check_tasks_are_counted_once": [
        add_records(reports=replace(RESULT, worker="w1")),
        add_restore(12_200, 13_000, report=REPEATED_RESULT),
        add_records(reports=replace(RESULT, experiment=OTHER_EXPERIMENT, disposition="duplicate")),
    ],
    "check_experiments_are_counted_once": [
        change_export(experiments=EXPORT.experiments * 2),
        change_export(result=ENDED | {"experiment_count": 2}),
    ],
    "check_no_verdict_while_degraded": [
        add_records(faults=Fault("pause", ["c1"], 24_000, 42_000)),
        add_records(faults=Fault("kill", ["w1"], 24_000, 42_000)),
        add_records(faults=Fault("partition", ["w1"], 24_000, 42_000, COORDINATORS)),
        add_records(faults=Fault("partition", ["c0"], 19_000, 42_000, ["c1"])),
        add_records(operations=create_status(21_000, ENDED)),
    ],
    "check_no_unread_verdict_while_degraded": [add_verdict_time(38_500)],
    "check_history_before_each_rollback": [
        add_restore(50_000, 55_000, create_status(51_000, RUNNING)),
        add_restore(50_000, 55_000, LATE_SUBMISSION, create_status(53_000, ENDED)),
        add_restore(50_000, 55_000, replace(SUBMISSION, start_ms=51_000, end_ms=52_000, response=2)),
        add_restore(12_050, 15_000, create_status(13_000, RUNNING | {"experiment_count": 0})),
        add_restore(12_050, 15_000, create_status(13_000, ENDED | {"verdict": "no-bug"})),
        add_restore(12_050, 15_000, report=REPEATED_RESULT),
        add_restore(21_000, 25_000, create_status(22_000, ENDED)),
    ],
    "check_campaigns_agree_on_experiments": [
        add_second_campaign(experiments=[(EXPERIMENT, JUDGEMENT._replace(outcome="pass"))]),
    ],
    "check_campaigns_agree_on_findings": [
        add_second_campaign(result=ENDED | {"findings": []}),
        add_second_campaign(result=ENDED | {"findings": [FINDING | {"affected_request_count": 1}]}),
        add_second_campaign(result=ENDED | {"findings": [FINDING | {"fault_set_count": 2}]}),
    ],
    "check_minority_answers_no_reads": [
        add_records(faults=Fault("kill", ["c1"], 29_000, 32_000)),
        add_records(faults=Fault("lost-majority", ["c0", "c1"], 39_500, 42_000)),
        replace(
            add_records(operations=create_status(50_000, ENDED, host="c0")),
            faults=[Fault("partition", ["c0"], 49_000, 52_000, ["c1", "c2"])],
        ),
    ],
    "check_cluster_status_shows_degradation": [
        add_records(operations=Operation("cluster status", 16_000, 17_000, 0, {}, {"state": "healthy", "blockers": []}))
    ],
    "check_cluster_recovers": [
        add_records(operations=Operation("recover", 0, 1, None)),
        replace(LEGAL_RUN, campaigns=[replace(CAMPAIGN, export=None)]),
    ],
    "check_exit_codes": [
        add_records(operations=Operation("wait", 0, 1, 4, KEY)),
        add_records(operations=Operation("cluster replace", 0, 1, 0, {"expected_exit_codes": [2]})),
        add_restore(50_000, 55_000, Operation("status", 51_000, 52_000, 4)),
    ],
    "check_target_is_seen_as_deterministic": [add_records(reports=replace(RESULT, disposition="conflict"))],
    "check_nightly_runs_end_as_expected": [
        add_nightly_run(["a"], stop_reason="nondeterministic"),
        add_nightly_run(None),
        add_nightly_run(["b"]),
        add_nightly_run(["a"], replay_exit_codes=[1]),
        add_nightly_run(["a"], missing_phrases=["junit.xml: remedy"]),
        add_nightly_run(["a"], end_ms=1001),
    ],
    "check_alert_fires_without_a_leader": [add_records(operations=Operation("degraded gauge", 0, 1, 0, {}, "nan"))],
    "check_ports_need_a_valid_certificate": [add_records(operations=replace(CONNECTION, response=True))],
    "check_history_is_not_vacuous": [replace(LEGAL_RUN, faults=[]), add_records(faults=Fault("typo", [], 0, 1))],
}


class JudgeTest(unittest.TestCase):
    def test_each_check_fails_on_its_illegal_histories(self) -> None:
        for check in CHECKS:
            for index, run in enumerate(ILLEGAL_RUNS[check.__name__]):
                with self.subTest(check=check.__name__, index=index):
                    self.assertIn(check.__name__, find_violations(run))

    def test_a_verdict_after_the_fault_is_legal(self) -> None:
        self.assertEqual({}, find_violations(LEGAL_RUN))

    def test_a_verdict_whose_age_does_not_reach_back_to_the_fault_is_legal(self) -> None:
        self.assertEqual({}, find_violations(add_verdict_time(39_500)))

    def test_a_nightly_run_with_the_expected_answer_is_legal(self) -> None:
        self.assertEqual({}, find_violations(add_nightly_run(["a"])))

    def test_a_fault_that_may_have_begun_after_the_barrier_does_not_forbid_the_verdict(self) -> None:
        self.assertEqual({}, find_violations(add_records(faults=Fault("kill", ["w1"], 29_000, 42_000))))

    def test_a_verdict_without_a_coordinator_needs_a_replacement_and_a_running_standby(self) -> None:
        def is_legal(*faults: Fault) -> bool:
            return not find_violations(replace(LEGAL_RUN, faults=[Fault("kill", ["c2"], 15_000, 99_000), *faults]))

        replacement = Fault("replacement", ["c2"], 35_000, 38_000, ["s0"])
        self.assertTrue(is_legal(replacement))
        self.assertFalse(is_legal())
        self.assertFalse(is_legal(replace(replacement, start_ms=50_000, end_ms=55_000)))
        self.assertFalse(is_legal(replacement, Fault("kill", ["s0"], 15_000, 99_000)))

    def test_the_loss_of_a_spare_worker_does_not_forbid_the_verdict(self) -> None:
        run = add_records(faults=Fault("kill", ["w1"], 0, 42_000))
        self.assertEqual({}, find_violations(replace(run, min_workers=1)))

    def test_a_restore_may_lose_what_was_acknowledged_after_the_backup(self) -> None:
        self.assertEqual({}, find_violations(add_restore(12_050, 13_000, report=REPEATED_RESULT)))
        run = add_restore(50_000, 55_000, LATE_SUBMISSION, create_status(60_000, ENDED))
        self.assertEqual({}, find_violations(run))

    def test_the_times_of_a_worker_with_a_skewed_clock_are_ignored(self) -> None:
        run = replace(LEGAL_RUN, reports=[RESULT, replace(CONFIRMATION, sent_ms=90_000, acknowledged_ms=90_100)])
        self.assertNotEqual({}, find_violations(run))
        self.assertEqual({}, find_violations(replace(run, faults=[Fault("clock-skew", ["w0"], 0, 1)])))
