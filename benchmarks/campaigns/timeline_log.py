"""Writes the samples of a host, and reads them together with the timeline that ldfi logs."""

import gzip
import os
import re
import threading
from collections import defaultdict
from dataclasses import dataclass, field
from datetime import datetime, timezone
from pathlib import Path

JAVA_OPTIONS = " ".join(
    f"-Dorg.slf4j.simpleLogger.{setting}"
    for setting in ("log.timeline=debug", "showDateTime=true", "dateTimeFormat=yyyy-MM-dd_HH:mm:ss.SSSXXX")
)
LINE_PATTERN = re.compile(r"(\d{4}-\S+) .*?\btimeline - (\w+) ?(.*)")
SAMPLE_INTERVAL_S = 1


@dataclass
class Attempt:
    """One worker's steps on one task, in seconds since the epoch."""

    worker: str
    times_s: dict[str, float] = field(default_factory=dict)
    cpu_s: float = 0
    byte_count: int = 0
    is_counted: bool = False


@dataclass
class Task:
    campaign_id: int
    kind: str
    round_number: int
    opened_s: float
    closed_s: float | None = None
    # The task whose result opened this one.
    parent: "Task | None" = None
    attempts: list[Attempt] = field(default_factory=list)

    def is_job(self) -> bool:
        return self.kind.startswith("job")

    def find_counted_attempt(self) -> Attempt | None:
        return next((attempt for attempt in self.attempts if attempt.is_counted), None)


@dataclass(frozen=True)
class Event:
    time_s: float
    source: str
    name: str
    fields: dict[str, str]

    def get_task_key(self) -> tuple[int, int]:
        return int(self.fields["campaign"]), int(self.fields["task"])


def read_events(files: list[Path]) -> list[Event]:
    """Returns the events in the order of time. Those of one file with equal times keep their order."""
    events = []
    for file in files:
        with gzip.open(file, "rt") if file.suffix == ".gz" else file.open() as lines:
            for match in filter(None, map(LINE_PATTERN.match, lines)):
                time_s = datetime.fromisoformat(match[1].replace("Z", "+00:00")).timestamp()
                fields = dict(word.split("=", 1) for word in match[3].split() if "=" in word)
                events.append(Event(time_s, file.name.partition(".log")[0], match[2], fields))
    return sorted(events, key=lambda event: event.time_s)


def build_tasks(events: list[Event]) -> list[Task]:
    """A solver job gets the round after the last one that had a result when the job opened."""
    attempts_by_key: dict[tuple[int, int], list[Attempt]] = defaultdict(list)
    for event in events:
        if "task" in event.fields and event.name not in ("opened", "closed"):
            add_step(attempts_by_key[event.get_task_key()], event)
    tasks_by_key: dict[tuple[int, int], Task] = {}
    last_results: dict[int, Task] = {}
    last_rounds: dict[int, int] = defaultdict(int)
    for event in events:
        if event.name == "opened" and (key := event.get_task_key()) not in tasks_by_key:
            round_number = int(event.fields.get("round", last_rounds[key[0]] + 1))
            tasks_by_key[key] = Task(
                key[0], event.fields["kind"], round_number, event.time_s, None, last_results.get(key[0]),
                attempts_by_key[key]
            )
        elif event.name == "closed" and (task := tasks_by_key.get(event.get_task_key())):
            task.closed_s = event.time_s
            if task.find_counted_attempt():
                last_results[task.campaign_id] = task
                if not task.is_job():
                    last_rounds[task.campaign_id] = max(last_rounds[task.campaign_id], task.round_number)
    return list(tasks_by_key.values())


def add_step(attempts: list[Attempt], event: Event) -> None:
    if event.name == "leased":
        attempts.append(Attempt(event.source))
    attempt = next((each for each in reversed(attempts) if each.worker == event.source), None)
    if attempt:
        attempt.times_s[event.name] = event.time_s
        attempt.cpu_s += int(event.fields.get("cpu_us", 0)) / 1e6
        attempt.byte_count += int(event.fields.get("bytes", 0))
        attempt.is_counted |= event.fields.get("counted") == "true"


def read_host_counters() -> dict[str, float]:
    """Returns what the whole machine has used since it started."""
    ticks = [int(word) / os.sysconf("SC_CLK_TCK") for word in Path("/proc/stat").read_text().split()[1:9]]
    disks = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    interfaces = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    return {
        "core_s": sum(ticks),
        "cpu_s": sum(ticks[:3]) + sum(ticks[5:7]),
        "stolen_s": ticks[7],
        "disk_s": max((int(disk[12]) / 1000 for disk in disks), default=0),
        "sent_bytes": max((int(each[9]) for each in interfaces if each[0] != "lo"), default=0),
    }


def write_host_samples(file: Path, role: str, finished: threading.Event) -> None:
    with file.open("a", buffering=1) as output:
        while not finished.wait(SAMPLE_INTERVAL_S):
            fields = " ".join(f"{name}={value:.2f}" for name, value in read_host_counters().items())
            print(f"{datetime.now(timezone.utc).isoformat()} timeline - sampled role={role} {fields}", file=output)
