#!/usr/bin/env python3
"""Prints where the time of one run went, as Markdown, from the logs of its nodes. See benchmarks/README.md."""

import argparse
import itertools
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path

from timeline_log import JAVA_OPTIONS, Attempt, Event, Task, build_tasks, read_events

STEPS = ("leased", "fetched", "started", "computed", "finished", "acknowledged")
# What a task does before each step, the last being the application of its result.
STAGES = ("queued", "fetching", "awaiting slot", "on thread", "target delay", "committing")
# The states of a slot. If more tasks than slots are in these states, the first ones count.
BUSY_STATES = ("on thread", "target delay", "transferring")
IDLE_STATES = ("awaiting solver", "awaiting experiments", "awaiting leader")
SHARES = ("computing", "off CPU", *BUSY_STATES[1:], *IDLE_STATES)

# A start time, an end time, and the number of slots in each of SHARES.
Interval = tuple[float, float, list[float]]


def print_table(title: str, header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    print(f"\n{title}\n")
    for row in (header, ["---"] * len(header), *rows):
        print("|", " | ".join(f"{cell:.1f}" if isinstance(cell, float) else str(cell) for cell in row), "|")


def compute_percentile(values: Iterable[float], percent: int) -> float:
    ordered = sorted(values) or [0.0]
    return ordered[min(len(ordered) - 1, len(ordered) * percent // 100)]


def measure_stages(task: Task, attempt: Attempt) -> list[float]:
    """Returns the seconds in each of STAGES, for a counted attempt."""
    times_s = [task.opened_s, *(attempt.times_s[step] for step in STEPS[:-1]), task.closed_s or task.opened_s]
    return [max(0.0, end_s - start_s) for start_s, end_s in itertools.pairwise(times_s)]


def list_counted(tasks: Iterable[Task]) -> list[tuple[Task, Attempt]]:
    return [(task, attempt) for task in tasks if task.closed_s and (attempt := task.find_counted_attempt())]


def list_changes(tasks: list[Task], end_s: float) -> list[tuple[float, str, int, int, float]]:
    """Returns (time, worker, state index, change, CPU share). The worker "" stands for the leader's open tasks."""
    changes = []
    for task in tasks:
        for time_s, change in ((task.opened_s, 1), (task.closed_s or end_s, -1)):
            changes.append((time_s, "", 0 if task.is_job() else 1, change, 0.0))
        for attempt in task.attempts:
            for first, last, state in ((0, 1, 2), (2, 3, 0), (3, 4, 1), (4, 5, 2)):
                start_s, stop_s = attempt.times_s.get(STEPS[first]), attempt.times_s.get(STEPS[last])
                if start_s and stop_s and stop_s > start_s:
                    cpu_share = min(1, attempt.cpu_s / (stop_s - start_s)) if state == 0 else 0
                    changes.append((start_s, attempt.worker, state, 1, cpu_share))
                    changes.append((stop_s, attempt.worker, state, -1, -cpu_share))
    return sorted(changes)


def list_intervals(tasks: list[Task], end_s: float, slot_count: int, slots_per_worker: int) -> list[Interval]:
    task_counts: dict[str, list[int]] = defaultdict(lambda: [0, 0, 0])
    totals = [0, 0, 0]
    cpu_count = 0.0
    intervals = []
    changes = list_changes(tasks, end_s)
    for (time_s, worker, state, change, cpu_change), following in itertools.pairwise(changes):
        for sign in (-1, 1):
            free_count = slots_per_worker if worker else 0
            for index, count in enumerate(task_counts[worker]):
                totals[index] += sign * min(count, free_count)
                free_count -= min(count, free_count)
            task_counts[worker][state] += change if sign < 0 else 0
        cpu_count += cpu_change
        if following[0] > time_s:
            job_count, run_count, _ = task_counts[""]
            idle_counts = [0.0, 0.0, 0.0]
            idle_counts[1 if run_count else 0 if job_count else 2] = max(0, slot_count - sum(totals))
            computing_count = min(cpu_count, totals[0])
            counts = [computing_count, totals[0] - computing_count, *totals[1:], *idle_counts]
            intervals.append((time_s, following[0], counts))
    return intervals


def format_shares(intervals: list[Interval], start_s: float, end_s: float) -> list[str]:
    sums = [0.0] * len(SHARES)
    for first_s, last_s, counts in intervals:
        if first_s < end_s and last_s > start_s:
            overlap_s = min(last_s, end_s) - max(first_s, start_s)
            sums = [total + overlap_s * count for total, count in zip(sums, counts)]
    return [f"{100 * total / max(sum(sums), 1e-9):.1f}%" for total in sums]


def print_rounds(tasks: list[Task], intervals: list[Interval], origin_s: float) -> None:
    rows, share_rows = [], []
    for number in sorted({task.round_number for task in tasks}):
        counted = list_counted(task for task in tasks if task.round_number == number)
        runs = [task for task, _ in counted if not task.is_job()]
        jobs = [attempt for task, attempt in counted if task.is_job()]
        if not counted:
            continue
        start_s = min(task.opened_s for task, _ in counted)
        ends_s = [task.closed_s or 0 for task in runs or [task for task, _ in counted]]
        marks_s = [compute_percentile(ends_s, percent) for percent in (50, 90, 100)]
        last_task, last_attempt = max(counted, key=lambda pair: (pair[0].is_job() == (not runs), pair[0].closed_s))
        stages = zip(STAGES, measure_stages(last_task, last_attempt))
        reason = f"{last_task.kind}, opened at {last_task.opened_s - origin_s:.1f}: "
        reason += ", ".join(f"{stage} {time_s:.1f}" for stage, time_s in stages if time_s >= 0.5)
        job_cpu_s = [attempt.cpu_s for attempt in jobs] or [0.0]
        times_s = [time_s - origin_s for time_s in (start_s, *marks_s)]
        rows.append([number, len(runs), len(jobs), sum(job_cpu_s), max(job_cpu_s), *times_s, reason])
        share_rows.append([number, *format_shares(intervals, start_s, marks_s[1])])
    header = ["round", "experiments", "jobs", "job CPU", "longest job", "start", "50%", "90%", "last", "the last one"]
    print_table("When the experiments of each round finished, in seconds:", header, rows)
    print_table("The slots' time in each round, up to its 90%:", ["round", *SHARES], share_rows)


def print_kinds(tasks: list[Task]) -> None:
    rows = []
    for kind in sorted({task.kind for task in tasks}):
        selected = [task for task in tasks if task.kind == kind]
        stages = [measure_stages(task, attempt) for task, attempt in list_counted(selected)]
        columns = [[sum(each) for each in stages], *([each[index] for each in stages] for index in range(len(STAGES)))]
        cells = [f"{compute_percentile(column, 50):.2f} / {compute_percentile(column, 99):.2f}" for column in columns]
        cpu_s = sum((attempt.cpu_s for task in selected for attempt in task.attempts), 0.0)
        rows.append([kind, f"{len(stages)} of {len(selected)}", cpu_s, *cells])
    print_table("Single tasks, as median / p99 in seconds:", ["kind", "counted", "CPU", "total", *STAGES], rows)


def list_critical_path(tasks: list[Task]) -> list[tuple[Task, Attempt]]:
    """Returns the task that ended last, preceded by the one whose result opened it, and so on."""
    path = []
    task = max((task for task, _ in list_counted(tasks)), key=lambda each: each.closed_s or 0, default=None)
    while task:
        path += list_counted([task])
        task = task.parent
    return path[::-1]


def print_critical_path(tasks: list[Task], origin_s: float, is_detailed: bool) -> None:
    path = list_critical_path(tasks)
    if not is_detailed:
        path.sort(key=lambda pair: pair[0].kind)
    rows = []
    for kind, group in itertools.groupby(path, key=lambda pair: pair[0].kind):
        pairs = list(group)
        stages_s = [sum(column) for column in zip(*(measure_stages(*pair) for pair in pairs))]
        cpu_s = sum(attempt.cpu_s for _, attempt in pairs)
        rows.append([pairs[0][0].opened_s - origin_s, kind, len(pairs), sum(stages_s), *stages_s, cpu_s])
    print_table("The critical path, in seconds:", ["start", "kind", "tasks", "total", *STAGES, "CPU"], rows)


def print_campaigns(tasks_by_campaign: dict[int, list[Task]], origin_s: float) -> None:
    rows = []
    for campaign_id, tasks in tasks_by_campaign.items():
        runs = [measure_stages(*pair) for pair in list_counted(task for task in tasks if not task.is_job())]
        path = [(task.is_job(), measure_stages(task, attempt)) for task, attempt in list_critical_path(tasks)]
        rows.append([
            campaign_id,
            tasks[0].opened_s - origin_s,
            max(task.closed_s or task.opened_s for task in tasks) - origin_s,
            max((task.round_number for task in tasks if not task.is_job()), default=0),
            len(runs),
            sum(stages[3] + stages[4] for stages in runs),
            sum((attempt.cpu_s for task in tasks if task.is_job() for attempt in task.attempts), 0.0),
            sum((sum(stages) for is_job, stages in path if is_job), 0.0),
            sum((stages[0] for _, stages in path), 0.0),
        ])
    header = ["campaign", "start", "end", "rounds", "experiments", "their time", "job CPU", "jobs on path"]
    print_table("The campaigns, in seconds:", [*header, "queued on path"], rows)


def print_hosts(events: list[Event]) -> None:
    samples_by_host = defaultdict(list)
    for event in events:
        if event.name == "sampled":
            samples_by_host[event.fields["role"], event.source].append(event)
    totals_by_role: dict[str, dict[str, float]] = defaultdict(lambda: defaultdict(float))
    for (role, _), (first, *others) in samples_by_host.items():
        for last in others[-1:]:
            totals_by_role[role]["host_s"] += last.time_s - first.time_s
            for name in first.fields.keys() - {"role"}:
                totals_by_role[role][name] += float(last.fields[name]) - float(first.fields[name])
    shares = (("cpu_s", "core_s"), ("stolen_s", "core_s"), ("disk_s", "host_s"))
    rows = [
        [role, *(f"{100 * sums[part] / sums[whole]:.1f}%" for part, whole in shares), sums["sent_bytes"] / 1e6]
        for role, sums in totals_by_role.items()
    ]
    if rows:
        print_table("The machines, from the kernel's counters:", ["role", "CPU", "stolen", "disk", "MB sent"], rows)


def print_totals(tasks: list[Task], events: list[Event], duration_s: float, slot_count: int) -> None:
    runs_s = sum(sum(measure_stages(*pair)[3:5]) for pair in list_counted(tasks) if not pair[0].is_job())
    jobs_s = sum(attempt.cpu_s for task in tasks if task.is_job() for attempt in task.attempts)
    sums_s: Counter[str] = Counter()
    for event in events:
        sums_s[event.name] += int(event.fields.get("cpu_us", event.fields.get("elapsed_us", 0)))
    print(
        f"{duration_s:.1f} s on {slot_count} slots. Spread evenly, the experiments need {runs_s / slot_count:.1f} s and"
        f" the jobs {jobs_s / slot_count:.1f} s. Merging lineage took the workers {sums_s['merged'] / 1e6:.1f} CPU s,"
        f" and applying entries took the leader {sums_s['applied'] / 1e6:.1f} s."
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("logs", nargs="*", type=Path, metavar="LOG", help="the log files of one run, or their gzip")
    parser.add_argument("--slots", type=int, default=1, help="of each worker process; --workers of an embedded run")
    parser.add_argument("--campaign", type=int, help="ignores the tasks of all other campaigns")
    parser.add_argument("--brief", action="store_true", help="omits the rounds, and sums the critical path by kind")
    parser.add_argument("--java-options", action="store_true", help="prints the options that make a JVM log")
    arguments = parser.parse_args()
    if arguments.java_options:
        print(JAVA_OPTIONS)
        return
    events = read_events(arguments.logs)
    tasks = [task for task in build_tasks(events) if arguments.campaign in (None, task.campaign_id)]
    if not list_counted(tasks):
        parser.error("the logs have no counted task; they must include those of the leader and of the workers")
    origin_s, end_s = tasks[0].opened_s, max(task.closed_s or 0 for task in tasks)
    slot_count = arguments.slots * len({event.source for event in events if event.name in ("leased", "merged")})
    intervals = list_intervals(tasks, end_s, slot_count, arguments.slots)
    events = [event for event in events if origin_s <= event.time_s <= end_s]
    print_totals(tasks, events, end_s - origin_s, slot_count)
    print_table("The slots' time:", SHARES, [format_shares(intervals, origin_s, end_s)])
    print_hosts(events)
    tasks_by_campaign = defaultdict(list)
    for task in tasks:
        tasks_by_campaign[task.campaign_id].append(task)
    if len(tasks_by_campaign) > 1:
        print_campaigns(tasks_by_campaign, origin_s)
    selected = tasks_by_campaign[list_critical_path(tasks)[-1][0].campaign_id]
    if not arguments.brief:
        print_rounds(selected, intervals, origin_s)
    print_kinds(selected)
    print_critical_path(selected, origin_s, not arguments.brief)


if __name__ == "__main__":
    main()
