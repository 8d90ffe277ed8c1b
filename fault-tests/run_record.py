"""A run directory, loaded for the judge."""

import gzip
import json
from collections import defaultdict
from dataclasses import dataclass, replace
from functools import cached_property
from pathlib import Path
from typing import NamedTuple

import history
from history import Fault, Json, Operation, read_json_lines
from rollback import ROLLBACK_KIND, ROLLED_BACK_PREFIX, mark_rolled_back_operations, overlaps_rollback
from workloads import WORKLOADS, FaultSet, Workload

SAVED_DISPOSITIONS = ("counted", "duplicate")


class Experiment(NamedTuple):
    seed: int
    request: tuple[tuple[str, str], ...]
    faults: FaultSet
    # Probes have no faults, and differ only in this number. It is 0 for a run of the whole system.
    probe_id: int = 0


class Judgement(NamedTuple):
    outcome: str
    reason: str
    evidence_digest: str


@dataclass(frozen=True)
class Report:
    """One attempt of a worker to report a task's result. experiment is None for a solver job."""

    worker: str
    campaign_id: int
    task_id: int
    experiment: Experiment | None
    judgement: Judgement | None
    sent_ms: int
    acknowledged_ms: int | None = None
    disposition: str | None = None


@dataclass(frozen=True)
class Export:
    result: Json
    fault_sets: list[FaultSet]
    experiments: list[tuple[Experiment, Judgement]]


@dataclass(frozen=True)
class Campaign:
    """The first acknowledged submission of a key. start_ms is the start of the first attempt to submit that key."""

    campaign_id: int
    key: str
    workload_name: str
    start_ms: int
    acknowledged_ms: int
    export: Export | None

    @property
    def workload(self) -> Workload:
        return WORKLOADS[self.workload_name]

    def __str__(self) -> str:
        return f"campaign {self.campaign_id} ({self.key}, {self.workload_name})"


@dataclass(frozen=True)
class RunRecord:
    coordinators: list[str]
    standbys: list[str]
    worker_count: int
    min_workers: int
    faults: list[Fault]
    operations: list[Operation]
    reports: list[Report]
    campaigns: list[Campaign]

    def list_operations(self, name: str) -> list[Operation]:
        return [operation for operation in self.operations if operation.name == name]

    def list_answered_operations(self, name: str) -> list[Operation]:
        return [operation for operation in self.list_operations(name) if operation.exit_code == 0]

    def list_reports(self, campaign: Campaign) -> list[Report]:
        return self._reports_by_campaign_id[campaign.campaign_id]

    def select_timed_reports(self, reports: list[Report]) -> list[Report]:
        """Omits the reports of workers whose clock was ever skewed, since their times cannot be compared."""
        skewed_nodes = {node for fault in self.faults if fault.kind == "clock-skew" for node in fault.nodes}
        return [report for report in reports if report.worker not in skewed_nodes]

    @cached_property
    def _reports_by_campaign_id(self) -> dict[int, list[Report]]:
        reports_by_campaign_id = defaultdict(list)
        for report in self.reports:
            reports_by_campaign_id[report.campaign_id].append(report)
        return reports_by_campaign_id


def parse_experiment(record: Json) -> Experiment:
    request, faults = tuple(sorted(record["request"].items())), tuple(sorted(record["faults"]))
    return Experiment(record["seed"], request, faults, record.get("probe_id", 0))


def parse_judgement(record: Json, outcome_key: str = "outcome") -> Judgement:
    return Judgement(record[outcome_key], record["reason"], record["evidence_digest"])


def read_reports(path: Path) -> list[Report]:
    reports: dict[tuple[str, int, int, int], Report] = {}
    for record in read_json_lines(path):
        key = (record["incarnation"], record["request_id"], record["campaign_id"], record["task_id"])
        is_acknowledgement = record["event"] == "acknowledged"
        if is_acknowledgement and key in reports and reports[key].disposition == "counted":
            # A batch that holds two results of one task must not hide a second `counted` from the judge.
            reports[(record["incarnation"], -len(reports), *key[2:])] = reports[key]
        reports[key] = Report(
            worker=record["worker"],
            campaign_id=record["campaign_id"],
            task_id=record["task_id"],
            experiment=parse_experiment(record) if record["kind"] == "experiment" else None,
            judgement=parse_judgement(record) if "outcome" in record else None,
            sent_ms=reports[key].sent_ms if is_acknowledgement else record["time_ms"],
            acknowledged_ms=record["time_ms"] + 1 if is_acknowledgement else None,
            disposition=record.get("disposition"),
        )
    return list(reports.values())


def mark_rolled_back_report(faults: list[Fault], report: Report) -> Report:
    """Prefixes the disposition of a saved result that a rollback may have lost."""
    if report.disposition in SAVED_DISPOSITIONS and report.acknowledged_ms:
        if overlaps_rollback(faults, report.sent_ms, report.acknowledged_ms):
            return replace(report, disposition=f"{ROLLED_BACK_PREFIX}{report.disposition}")
    return report


def read_export(directory: Path) -> Export | None:
    if not (directory / "experiments.jsonl.gz").exists():
        return None
    lines = gzip.decompress((directory / "fault-sets.txt.gz").read_bytes()).decode().splitlines()
    records = read_json_lines(directory / "experiments.jsonl.gz")
    return Export(
        json.loads((directory / "result.json").read_bytes()),
        [tuple(line.split()) for line in lines],
        [(parse_experiment(record), parse_judgement(record)) for record in records],
    )


def list_campaigns(operations: list[Operation]) -> list[Campaign]:
    """Returns the campaigns without their exports."""
    campaigns: dict[str, Campaign] = {}
    first_attempt_ms: dict[str, int] = {}
    for operation in operations:
        if operation.name.removeprefix(ROLLED_BACK_PREFIX) == "submit":
            key, workload_name = operation.parameters["key"], operation.parameters["workload"]
            start_ms = first_attempt_ms.setdefault(key, operation.start_ms)
            if operation.name == "submit" and operation.exit_code == 0 and key not in campaigns:
                campaigns[key] = Campaign(operation.response, key, workload_name, start_ms, operation.end_ms, None)
    return list(campaigns.values())


def truncate_run(run: RunRecord, end_ms: int) -> RunRecord:
    """Returns the calls and reports that were answered before end_ms. Only rollbacks that had ended apply to them."""
    faults = [fault for fault in run.faults if fault.kind != ROLLBACK_KIND or fault.end_ms < end_ms]
    calls = [replace(call, name=call.name.removeprefix(ROLLED_BACK_PREFIX)) for call in run.operations]
    operations = mark_rolled_back_operations(faults, [call for call in calls if call.end_ms < end_ms])
    reports = [
        mark_rolled_back_report(faults, replace(each, disposition=each.disposition.removeprefix(ROLLED_BACK_PREFIX)))
        for each in run.reports
        if each.disposition and each.acknowledged_ms and each.acknowledged_ms < end_ms
    ]
    return replace(run, faults=faults, operations=operations, reports=reports, campaigns=list_campaigns(operations))


def read_run(directory: Path) -> RunRecord:
    cluster = json.loads((directory / history.CLUSTER_FILE).read_bytes())
    faults = history.read_faults(directory)
    operations = mark_rolled_back_operations(faults, history.read_operations(directory))
    worker_paths = sorted((directory / history.WORKER_HISTORY_DIRECTORY).iterdir())
    return RunRecord(
        coordinators=[node["name"] for node in cluster["coordinators"]],
        standbys=[node["name"] for node in cluster.get("standbys", [])],
        worker_count=cluster["worker_count"],
        min_workers=cluster["min_workers"],
        faults=faults,
        operations=operations,
        reports=[mark_rolled_back_report(faults, report) for path in worker_paths for report in read_reports(path)],
        campaigns=[
            replace(campaign, export=read_export(directory / history.EXPORT_DIRECTORY / campaign.key))
            for campaign in list_campaigns(operations)
        ],
    )
