"""Status reads are linearizable, and promise 5: a degraded cluster issues no verdict."""

from bisect import bisect_left
from collections.abc import Iterator
from typing import NamedTuple

from history import Json, Operation
from rollback import ROLLED_BACK_PREFIX
from run_record import SAVED_DISPOSITIONS, Campaign, Experiment, RunRecord
from topology import Topology
from verdict_time import find_latest_verdict_times_ms

# A barrier lasts less than 2 s. The rest allows for the commit of a verdict that was proposed before the fault.
BARRIER_BOUND_MS = 5000
# Only a timeout reveals a silent worker, or a cut link between two followers.
DETECTION_BOUND_MS = 5000


class Observation(NamedTuple):
    """What one read showed of one campaign. complete_size is -1 for a complete_up_to of null."""

    start_ms: int
    end_ms: int
    experiment_count: int
    complete_size: int
    has_ended: bool
    has_verdict: bool


def create_observation(operation: Operation, status: Json) -> Observation:
    complete_size = -1 if status["complete_up_to"] is None else status["complete_up_to"]
    has_ended, has_verdict = status["verdict"] is not None, status["verdict"] in ("no-bug", "bugs-found")
    return Observation(
        operation.start_ms, operation.end_ms, status["experiment_count"], complete_size, has_ended, has_verdict
    )


def list_observations(run: RunRecord, campaign: Campaign) -> list[Observation]:
    """A `wait` that returned has seen the state that the following export holds."""
    observations = [
        create_observation(read, status)
        for read in run.list_answered_operations("status")
        for status in read.response
        if status["key"] == campaign.key
    ]
    if campaign.export:
        observations += [
            create_observation(operation, campaign.export.result)
            for operation in run.operations
            if operation.name in ("wait", "export")
            and operation.parameters["key"] == campaign.key
            and operation.exit_code in (0, 1)
        ]
    return observations


def check_submissions_are_durable_and_unique(run: RunRecord) -> Iterator[str]:
    for read in run.list_answered_operations("status"):
        ids_by_key = {status["key"]: status["id"] for status in read.response}
        if len(ids_by_key) != len(read.response):
            yield f"the status at {read.end_ms} has two campaigns for one key"
        for campaign in run.campaigns:
            if campaign.acknowledged_ms <= read.start_ms and ids_by_key.get(campaign.key) != campaign.campaign_id:
                yield f"{campaign} has id {ids_by_key.get(campaign.key)} in the status at {read.end_ms}"


def check_repeated_key_gives_the_same_campaign(run: RunRecord) -> Iterator[str]:
    campaigns = {campaign.key: campaign for campaign in run.campaigns}
    for submission in run.list_answered_operations("submit"):
        if submission.response != (campaign := campaigns[submission.parameters["key"]]).campaign_id:
            yield f"{campaign} has id {submission.response} in the submission at {submission.end_ms}"


def check_restore_serves_the_backup(run: RunRecord) -> Iterator[str]:
    """After a restore of the latest backup, a key that was only submitted between the two commands is unknown."""
    submissions = run.list_operations("submit") + run.list_operations(f"{ROLLED_BACK_PREFIX}submit")
    submissions += run.list_operations("run")
    for restore in run.list_answered_operations("cluster restore"):
        backups = run.list_answered_operations("cluster backup")
        backup_end_ms = max(backup.end_ms for backup in backups if backup.end_ms <= restore.start_ms)
        for read in run.list_answered_operations("status"):
            if read.start_ms >= restore.end_ms:
                possible_keys = {
                    call.parameters["key"]
                    for call in submissions
                    if call.start_ms <= backup_end_ms
                    or (restore.end_ms <= call.end_ms and call.start_ms <= read.end_ms)
                }
                if unexpected_keys := {status["key"] for status in read.response} - possible_keys:
                    yield f"the status at {read.end_ms} has {sorted(unexpected_keys)}, which the backup does not hold"


def check_reads_show_the_expected_verdict(run: RunRecord) -> Iterator[str]:
    campaigns = {campaign.key: campaign for campaign in run.campaigns}
    verdicts = {(s["key"], s["verdict"]) for read in run.list_answered_operations("status") for s in read.response}
    for key, verdict in verdicts:
        if key in campaigns and verdict in ("no-bug", "bugs-found"):
            if verdict != (expected_verdict := campaigns[key].workload.read_expected_verdict()):
                yield f"{campaigns[key]}: a status has the verdict {verdict}, expected {expected_verdict}"


def check_reads_never_go_back(run: RunRecord) -> Iterator[str]:
    for campaign in run.campaigns:
        observations = list_observations(run, campaign)
        for later in observations:
            for earlier in observations:
                if earlier.end_ms <= later.start_ms and (
                    later.experiment_count < earlier.experiment_count
                    or later.complete_size < earlier.complete_size
                    or (earlier.has_ended and later[2:] != earlier[2:])
                ):
                    yield f"{campaign}: {later} follows {earlier}"
                    break


def check_reads_include_acknowledged_results(run: RunRecord) -> Iterator[str]:
    for campaign in run.campaigns:
        first_acknowledged_ms: dict[Experiment, int] = {}
        for report in run.select_timed_reports(run.list_reports(campaign)):
            if report.experiment and report.acknowledged_ms and report.disposition in SAVED_DISPOSITIONS:
                known_ms = first_acknowledged_ms.get(report.experiment, report.acknowledged_ms)
                first_acknowledged_ms[report.experiment] = min(known_ms, report.acknowledged_ms)
        times_ms = sorted(first_acknowledged_ms.values())
        for observation in list_observations(run, campaign):
            if observation.experiment_count < (acknowledged_count := bisect_left(times_ms, observation.start_ms)):
                yield f"{campaign}: {acknowledged_count} experiments were acknowledged before {observation}"


def check_minority_answers_no_reads(run: RunRecord) -> Iterator[str]:
    for read in run.list_answered_operations("status") + run.list_answered_operations(f"{ROLLED_BACK_PREFIX}status"):
        topology = Topology(run, read.start_ms, read.end_ms)
        if not topology.can_reach_majority(read.host):
            yield f"the status from {read.start_ms} to {read.end_ms} was answered without a majority: {topology}"


def check_cluster_status_shows_degradation(run: RunRecord) -> Iterator[str]:
    for read in run.list_answered_operations("cluster status"):
        is_healthy = read.response["state"] == "healthy"
        if is_healthy == bool(read.response["blockers"]):
            yield f"the cluster status at {read.end_ms} is {read.response['state']} with {read.response['blockers']}"
        current = Topology(run, read.start_ms, read.end_ms)
        settled = Topology(run, read.start_ms - DETECTION_BOUND_MS, read.end_ms)
        if is_healthy and (current.has_coordinator_down() or not settled.can_complete_barrier()):
            yield f"the cluster status from {read.start_ms} to {read.end_ms} is healthy during {current}"


def check_no_verdict_while_degraded(run: RunRecord) -> Iterator[str]:
    """Bounds the interval that holds each verdict's barrier, and fails if the cluster was degraded throughout it."""
    for campaign in run.campaigns:
        observations = list_observations(run, campaign)
        verdicts = {
            f"complete_up_to {size}": ([seen.complete_size >= size for seen in observations], campaign.start_ms)
            for size in range(campaign.workload.max_faults + 1)
        }
        verdicts["the verdict"] = ([seen.has_verdict for seen in observations], find_last_result_ms(run, campaign))
        for name, (is_visible, earliest_ms) in verdicts.items():
            if not any(is_visible):
                continue
            latest_ms = min(seen.end_ms for seen, visible in zip(observations, is_visible) if visible)
            absences = [seen for seen, visible in zip(observations, is_visible) if not visible]
            yield from check_barrier(run, f"{campaign}: {name}", absences, earliest_ms, latest_ms)


def check_no_unread_verdict_while_degraded(run: RunRecord) -> Iterator[str]:
    """Covers a final verdict that was issued during a fault and first read after it."""
    latest_ms_by_key = find_latest_verdict_times_ms(run)
    for campaign in run.campaigns:
        if latest_ms := latest_ms_by_key.get(campaign.key):
            absences = [seen for seen in list_observations(run, campaign) if not seen.has_verdict]
            earliest_ms = find_last_result_ms(run, campaign)
            yield from check_barrier(run, f"{campaign}: the verdict", absences, earliest_ms, latest_ms)


def check_barrier(
    run: RunRecord, name: str, absences: list[Observation], earliest_ms: int, latest_ms: int
) -> Iterator[str]:
    """Checks a verdict whose barrier lies between earliest_ms and latest_ms. absences are the reads that lack it."""
    for seen in absences:
        if seen.start_ms < latest_ms:
            earliest_ms = max(earliest_ms, seen.start_ms - BARRIER_BOUND_MS)
    if earliest_ms > latest_ms:
        yield f"{name} was issued by {latest_ms}, but a later result was counted at {earliest_ms}"
    elif not (topology := Topology(run, earliest_ms, latest_ms)).can_complete_barrier():
        yield f"{name} was issued between {earliest_ms} and {latest_ms}, during {topology}"
    elif Topology(run, earliest_ms - DETECTION_BOUND_MS, latest_ms).has_cut_coordinator_link():
        yield f"{name} was issued between {earliest_ms} and {latest_ms}, despite {topology}"


def find_last_result_ms(run: RunRecord, campaign: Campaign) -> int:
    """Returns a time that precedes the commit of the campaign's last counted result."""
    reports = run.list_reports(campaign)
    timed_reports = run.select_timed_reports(reports)
    untimed_task_ids = {report.task_id for report in set(reports) - set(timed_reports)}
    counted_task_ids = {report.task_id for report in reports if report.disposition == "counted"} - untimed_task_ids
    first_sent_ms: dict[int, int] = {}
    for report in timed_reports:
        if report.task_id in counted_task_ids:
            first_sent_ms[report.task_id] = min(report.sent_ms, first_sent_ms.get(report.task_id, report.sent_ms))
    return max([campaign.start_ms, *first_sent_ms.values()])
