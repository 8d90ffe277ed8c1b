"""Promises 1 to 4: results are durable and counted once, findings replay, and answers are complete."""

from collections import Counter, defaultdict
from collections.abc import Iterator

from load import get_replay_identity
from rollback import ROLLED_BACK_PREFIX
from run_record import (
    SAVED_DISPOSITIONS,
    Campaign,
    Experiment,
    Export,
    Judgement,
    RunRecord,
    parse_experiment,
    parse_judgement,
)
from topology import Topology

ANSWER_KEYS = ("id", "affected_request_count", "fault_set_count")


def list_exports(run: RunRecord) -> list[tuple[Campaign, Export]]:
    return [(campaign, campaign.export) for campaign in run.campaigns if campaign.export]


def check_acknowledged_results_are_exported(run: RunRecord) -> Iterator[str]:
    for campaign, export in list_exports(run):
        judgements = dict(export.experiments)
        for report in run.list_reports(campaign):
            if report.experiment and report.disposition in SAVED_DISPOSITIONS:
                if (exported := judgements.get(report.experiment)) != report.judgement:
                    yield f"{campaign}: {report} was acknowledged, but the export has {exported}"


def check_acknowledgements_have_a_majority(run: RunRecord) -> Iterator[str]:
    for report in run.select_timed_reports(run.reports):
        if report.disposition in ("counted", f"{ROLLED_BACK_PREFIX}counted") and report.acknowledged_ms:
            topology = Topology(run, report.sent_ms, report.acknowledged_ms)
            if topology.faults and not topology.can_reach_majority(report.worker):
                yield f"{report} was acknowledged without a majority: {topology}"


def check_tasks_are_counted_once(run: RunRecord) -> Iterator[str]:
    """A lost result is run again, so this detects a loss as well as a missing deduplication."""
    reports_by_task = defaultdict(list)
    for report in run.reports:
        if report.disposition in SAVED_DISPOSITIONS:
            reports_by_task[report.campaign_id, report.task_id].append(report)
    for reports in reports_by_task.values():
        if len(counted := [report for report in reports if report.disposition == "counted"]) > 1:
            yield f"one task was counted {len(counted)} times: {counted[:2]}"
        elif len({report.experiment for report in reports}) > 1:
            yield f"one task id was acknowledged for different experiments: {reports[:3]}"


def check_experiments_are_counted_once(run: RunRecord) -> Iterator[str]:
    for campaign, export in list_exports(run):
        line_counts = Counter(experiment for experiment, _ in export.experiments)
        yield from (f"{campaign}: {key} is exported {count} times" for key, count in line_counts.items() if count > 1)
        if (experiment_count := export.result["experiment_count"]) != len(line_counts):
            yield f"{campaign}: experiment_count is {experiment_count}, but {len(line_counts)} experiments are exported"


def check_exported_results_were_reported(run: RunRecord) -> Iterator[str]:
    for campaign, export in list_exports(run):
        reported = {(report.experiment, report.judgement) for report in run.list_reports(campaign)}
        yield from (f"{campaign}: no worker reported {line}" for line in export.experiments if line not in reported)


def check_findings_failed_twice(run: RunRecord) -> Iterator[str]:
    for campaign, export in list_exports(run):
        task_ids: dict[tuple[Experiment | None, object], set[int]] = defaultdict(set)
        for report in run.list_reports(campaign):
            task_ids[report.experiment, report.judgement].add(report.task_id)
        for finding in export.result["findings"]:
            if (task_count := len(task_ids[parse_experiment(finding), parse_judgement(finding, "kind")])) < 2:
                yield f"{campaign}: finding {finding['id']} failed in {task_count} tasks, expected at least 2"


def check_findings_replay(run: RunRecord) -> Iterator[str]:
    exit_codes = {replay.parameters["identity"]: replay.exit_code for replay in run.list_operations("replay")}
    for campaign, export in list_exports(run):
        for finding in export.result["findings"]:
            if (exit_code := exit_codes.get(get_replay_identity(campaign.workload_name, finding))) != 0:
                yield f"{campaign}: the replay of finding {finding['id']} has exit code {exit_code}"


def check_answers_equal_expected_files(run: RunRecord) -> Iterator[str]:
    for campaign, export in list_exports(run):
        workload, result = campaign.workload, export.result
        if result["stop_reason"] not in workload.expected_stop_reasons:
            yield f"{campaign}: stop_reason is {result['stop_reason']}, expected {workload.expected_stop_reasons}"
        expected_verdict = "incomplete"
        if result["stop_reason"] == "complete":
            expected_verdict = workload.read_expected_verdict()
            if result["complete_up_to"] != workload.max_faults:
                yield f"{campaign}: it is complete, but complete_up_to is {result['complete_up_to']}"
        if result["verdict"] != expected_verdict:
            yield f"{campaign}: the verdict is {result['verdict']}, expected {expected_verdict}"
        if missing := workload.read_expected_sets(result["complete_up_to"] or 0) - set(export.fault_sets):
            yield f"{campaign}: {len(missing)} minimal failing sets are missing, such as {min(missing)}"
        if unexpected := set(export.fault_sets) - workload.read_expected_sets(workload.max_faults):
            yield f"{campaign}: {len(unexpected)} sets are not in the expected file, such as {min(unexpected)}"
        if len(set(export.fault_sets)) != len(export.fault_sets):
            yield f"{campaign}: fault-sets prints a set more than once"


def check_campaigns_agree_on_experiments(run: RunRecord) -> Iterator[str]:
    """The meshes are deterministic, so an experiment has one judgement in all campaigns, whatever its request."""
    first_results: dict[tuple[str, Experiment], tuple[Campaign, Judgement]] = {}
    for campaign, export in list_exports(run):
        for experiment, judgement in export.experiments:
            # A probe_id is unique only within its campaign.
            if experiment.probe_id == 0:
                other, expected = first_results.setdefault((campaign.workload.mesh, experiment), (campaign, judgement))
                if judgement != expected:
                    yield f"{campaign}: {experiment} has {judgement}, but {expected} in {other}"


def check_campaigns_agree_on_findings(run: RunRecord) -> Iterator[str]:
    """Complete campaigns of one workload have one answer, also for the requests that have no expected file."""
    first_answers: dict[str, tuple[Campaign, set[tuple[object, ...]]]] = {}
    for campaign, export in list_exports(run):
        if export.result["stop_reason"] == "complete":
            answer = {tuple(finding[key] for key in ANSWER_KEYS) for finding in export.result["findings"]}
            other, expected = first_answers.setdefault(campaign.workload_name, (campaign, answer))
            if answer != expected:
                yield f"{campaign} and {other} differ in the findings {answer ^ expected}, given as {ANSWER_KEYS}"
