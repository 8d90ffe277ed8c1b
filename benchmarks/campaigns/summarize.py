#!/usr/bin/env python3
"""Prints one line for each run, from the records of all its hosts. Exits with 1 if any answer is wrong.

Usage: summarize.py DIRECTORY...
"""

import json
import statistics
import sys
from collections import defaultdict
from pathlib import Path
from typing import Any

from cases import CASES, Case

RECORD_FORMAT_VERSION = 1


def merge_records(records: list[Any]) -> dict[str, Any]:
    """Concatenates the hosts' lists, and adds their counts."""
    run: dict[str, Any] = {}
    for record in records:
        if record["format_version"] != RECORD_FORMAT_VERSION:
            raise SystemExit(f"a record has format_version {record['format_version']}, not {RECORD_FORMAT_VERSION}")
        for key, value in record.items():
            is_additive = isinstance(value, list) or key.endswith("_count")
            run[key] = run[key] + value if is_additive and key in run else value
    return run


def compute_rate(progress: list[Any], start_s: float, end_s: float) -> float:
    """Returns experiments a second, interpolated between the samples around `start_s` and `end_s`."""
    samples: list[tuple[float, int]] = [(0, 0)]
    samples += [(sample["elapsed_ms"] / 1000, sample["experiment_count"]) for sample in progress]

    def interpolate_count(time_s: float) -> float:
        for (before_s, before_count), (after_s, after_count) in zip(samples, samples[1:]):
            if before_s <= time_s < after_s:
                return before_count + (after_count - before_count) * (time_s - before_s) / (after_s - before_s)
        return samples[-1][1]

    return (interpolate_count(end_s) - interpolate_count(start_s)) / (end_s - start_s)


def describe_window(run: dict[str, Any], case: Case, progress: list[Any], start_s: int, end_s: int) -> dict[str, Any]:
    if case.history_stride == 1:
        return {"experiments_per_hour": round(3600 * sum(run["worker_paces"]))}
    figures = {
        "results_per_s": round(compute_rate(progress, start_s, end_s)),
        "warm_up_results_per_s": round(compute_rate(progress, 0, start_s)),
        "leader_cores": round(max(run.get("coordinator_cores") or [0]), 2),
    }
    latencies_ms = sorted(latency_ms for latency_ms, count in run["latency_counts"] for _ in range(count))
    for percent in (50, 99) if latencies_ms else ():
        figures[f"acknowledgement_p{percent}_ms"] = latencies_ms[len(latencies_ms) * percent // 100]
    return figures


def describe_run(run: dict[str, Any]) -> dict[str, Any]:
    """Of several campaigns, describes the slowest."""
    case = CASES[run["case"]]
    campaign = max(run["campaigns"], key=lambda each: int(each.get("duration_ms", 0)))
    progress = campaign.get("progress", [])
    figures = {"duration_s": round(campaign.get("duration_ms", 1000 * campaign["command_s"]) / 1000, 1)}
    finding_times_s = [round(sample["elapsed_ms"] / 1000) for sample in progress if sample["finding_count"]]
    if finding_times_s:
        figures["first_finding_s"] = finding_times_s[0]
    keys = ["stop_reason", "complete_up_to", "experiment_count", "round_count", "finding_count", "set_count"]
    figures.update({key: campaign[key] for key in (*keys, "answer_digest") if key in campaign})
    if len(run["campaigns"]) > 1 and "total_s" in run:
        complete_count = sum(each.get("stop_reason") == "complete" for each in run["campaigns"])
        figures["complete_campaigns_per_hour"] = round(3600 * complete_count / run["total_s"], 1)
        figures["mean_wait_s"] = round(statistics.mean(each["command_s"] for each in run["campaigns"]))
        figures["max_wait_s"] = round(max(each["command_s"] for each in run["campaigns"]))
        counts = [each.get("experiment_count", 0) for each in run["campaigns"]]
        figures["mean_experiment_count"] = round(statistics.mean(counts))
    if run.get("background_experiment_counts"):
        figures["background_experiment_counts"] = ",".join(map(str, run["background_experiment_counts"]))
    if not case.worker_count:
        return {**figures, **{key: round(campaign[key], 1) for key in ("command_s", "command_cpu_s")}}
    if case.window_s:
        figures.update(describe_window(run, case, progress, *case.window_s))
    for role in ("coordinator", "worker"):
        figures[f"{role}_peak_mib"] = max(run[f"{role}_peak_mib"], default=0)
    figures["worker_cpu_s"] = round(sum(run.get("worker_cpu_s", [])))
    if run.get("verdict_waits_s"):
        figures["max_verdict_wait_s"] = max(run["verdict_waits_s"])
    # Only a leader sends the log.
    for sent_bytes in run.get("coordinator_sent_bytes", []):
        key = "leader_sent_mb" if sent_bytes.get("log") else "followers_sent_mb"
        figures[key] = round(figures.get(key, 0) + sum(sent_bytes.values()) / 1e6, 1)
    figures["median_worker_peak_mib"] = statistics.median_low(run["worker_peak_mib"] or [0])
    figures.update({key: value for key, value in run.items() if value and (key.endswith("_count") or "_after_" in key)})
    return figures


def print_runs(records: list[Any]) -> int:
    """Returns the exit code."""
    records_by_run = defaultdict(list)
    for record in records:
        records_by_run[record["case"], record["run_id"]].append(record)
    errors = []
    digests_by_question = defaultdict(set)
    for (case_name, _), run_records in sorted(records_by_run.items()):
        run = merge_records(run_records)
        if "campaigns" in run:
            label = f"{case_name} (warm)" if run.get("is_warm") else case_name
            print(label, run["build"], *(f"{key}={value}" for key, value in describe_run(run).items()))
        for campaign in run.get("campaigns", []):
            errors += [f"{case_name} {run['build']}: {error}" for error in campaign["errors"]]
            for name, digest in campaign.get("part_digests", {}).items():
                digests_by_question[name].add(digest)
            if "answer_digest" in campaign:
                digests_by_question[campaign.get("question", case_name)].add(campaign["answer_digest"])
    errors += [f"{name}: complete runs disagree" for name, found in digests_by_question.items() if len(found) > 1]
    for error in errors:
        print("WRONG", error)
    return 1 if errors else 0


if __name__ == "__main__":
    files = [file for directory in sys.argv[1:] for file in Path(directory).rglob("*.jsonl")]
    if not files:
        sys.exit(__doc__)
    sys.exit(print_runs([json.loads(line) for file in files for line in file.read_text().splitlines()]))
