"""The coordinators and workers of one run on this host: their processes, disturbances and measurements."""

import contextlib
import itertools
import json
import os
import re
import shutil
import signal
import ssl
import subprocess
import threading
import time
from collections import Counter
from dataclasses import dataclass
from http.client import HTTPSConnection
from pathlib import Path
from typing import Any

import timeline_log
from build import Build
from cases import Case, Disturbance

# However many workers share the host, each JVM is sized as on a machine of its own, with a core for each slot.
WORKER_JAVA_OPTIONS = "-XX:ActiveProcessorCount={slot_count} -XX:MaxRAM=4g -XX:MaxRAMPercentage=70"
COORDINATOR_JAVA_OPTIONS = "-XX:MaxGCPauseMillis=50"
# The workers of a host divide its memory, but each gets enough for a mesh of 180 services.
HOST_MEMORY_MIB = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") >> 20
MIN_WORKER_MEMORY_MIB = 512
FAULT_TIME_S = 105
RESTART_DELAY_S = 10
KILLED_WORKER_STRIDE = 10
STALLED_WORKER_STRIDE = 20
DEPARTING_WORKERS_OF_TEN = 3
THROTTLE_STOP_S = 0.45
THROTTLE_RUN_S = 0.05
CHURN_INTERVAL_S = 5
WAIT_SAMPLE_INTERVAL_S = 0.5


@dataclass(frozen=True)
class Placement:
    cluster_directory: Path
    host: str
    worker_hosts: list[str]

    def list_coordinator_names(self) -> list[str]:
        coordinators = json.loads((self.cluster_directory / "cluster.json").read_text())["coordinators"]
        return [coordinator["name"] for coordinator in coordinators if coordinator["host"] == self.host]

    def list_worker_indexes(self, worker_count: int) -> list[int]:
        hosts = self.worker_hosts
        return [index for index in range(worker_count) if hosts[index % len(hosts)] == self.host]


class Node:
    def __init__(self, build: Build, arguments: list[object], java_options: str, log_file: Path) -> None:
        self._build = build
        self._arguments = arguments
        self._java_options = java_options
        self._log_file = log_file
        self.start_process()

    def start_process(self) -> None:
        with self._log_file.open("a") as log:
            self.process = self._build.start_process(
                *self._arguments, stdout=log, stderr=log, java_options=self._java_options
            )

    def kill_process(self) -> None:
        self.process.kill()
        self.process.wait()

    def read_cpu_seconds(self) -> float:
        fields = Path(f"/proc/{self.process.pid}/stat").read_text().rpartition(")")[2].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def read_peak_resident_mib(self) -> int:
        return int(re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{self.process.pid}/status").read_text())[0]) // 1024

    def measure_live_heap_mib(self) -> float:
        """The histogram forces a full collection, and ends with the total in bytes."""
        histogram = subprocess.check_output(["jcmd", str(self.process.pid), "GC.class_histogram"], text=True)
        return int(histogram.split()[-1]) / 2**20


class LocalNodes:
    def __init__(self, build: Build, case: Case, placement: Placement, data_directory: Path, log_directory: Path):
        self._build = build
        self._case = case
        self._cluster_directory = placement.cluster_directory
        self._data_directory = data_directory
        # The cases with a window have millions of results, whose histories are not kept.
        self._history_directory = data_directory if case.window_s else log_directory
        self._log_directory = log_directory
        self._finished = threading.Event()
        self._start_time = 0.0
        self._figures: dict[str, Any] = {}
        self._thread = threading.Thread(target=self._follow_schedule)
        self.coordinators: dict[str, Node] = {}
        self.workers: dict[int, Node] = {}
        # Each run starts a new log, which the records of the previous run would prevent.
        shutil.rmtree(self._cluster_directory / "run", ignore_errors=True)
        for name in placement.list_coordinator_names():
            self.coordinators[name] = self._start_node("coordinator", name, COORDINATOR_JAVA_OPTIONS)
        self._worker_indexes = placement.list_worker_indexes(case.worker_count)
        for index in self._worker_indexes:
            self.workers[index] = self._start_worker(index)
        if case.logs_timeline:
            role = "workers" if self.workers else "coordinators"
            arguments = (log_directory / f"host-{placement.host}.log", role, self._finished)
            threading.Thread(target=timeline_log.write_host_samples, args=arguments, daemon=True).start()

    def list_by_role(self) -> dict[str, list[Node]]:
        return {"coordinator": list(self.coordinators.values()), "worker": list(self.workers.values())}

    def start_schedule(self) -> None:
        self._start_time = time.time()
        self._thread.start()

    def collect_figures(self) -> dict[str, Any]:
        self._finished.set()
        self._thread.join()
        for role, nodes in self.list_by_role().items():
            running_nodes = [node for node in nodes if node.process.poll() is None]
            self._figures[f"{role}_peak_mib"] = [node.read_peak_resident_mib() for node in running_nodes]
            self._figures[f"{role}_cpu_s"] = [node.read_cpu_seconds() for node in running_nodes]
            self._figures[f"exited_{role}_count"] = len(nodes) - len(running_nodes)
        logs = [(self._log_directory / f"{name}.log").read_text() for name in self.coordinators]
        self._figures["eviction_count"] = sum(log.count("evicting worker") for log in logs)
        self._figures["silence_count"] = sum(log.count(" is silent: ") for log in logs)
        self._figures["slow_entry_count"] = sum(log.count("applying entry") for log in logs)
        self._figures["leadership_count"] = sum(log.count("the leader of term") for log in logs)
        self._figures["coordinator_sent_bytes"] = [
            self._read_sent_bytes(name) for name, node in self.coordinators.items() if node.process.poll() is None
        ]
        if self._case.window_s:
            self._read_histories(*(1000 * (self._start_time + offset_s) for offset_s in self._case.window_s))
        return self._figures

    def kill_processes(self) -> None:
        self._finished.set()
        for node in (*self.coordinators.values(), *self.workers.values()):
            node.kill_process()

    def _start_worker(self, index: int) -> Node:
        case = self._case
        options = ["--slots", str(case.slot_count), *case.worker_options.split()]
        if "--memory-mib" not in options and "-Xmx" not in case.worker_java_options:
            options += ["--memory-mib", str(max(MIN_WORKER_MEMORY_MIB, HOST_MEMORY_MIB // len(self._worker_indexes)))]
        if case.history_stride and index % case.history_stride == 0:
            options += ["--history", str(self._history_directory / f"worker-{index}.history")]
        java_options = f"{WORKER_JAVA_OPTIONS.format(slot_count=case.slot_count)} {case.worker_java_options}"
        return self._start_node("worker", f"worker-{index}", java_options, *options)

    def _start_node(self, role: str, name: str, java_options: str, *options: object) -> Node:
        arguments = [role, "--dir", self._cluster_directory, "--name", name, "--data-dir", self._data_directory / name]
        if self._case.logs_timeline:
            java_options += f" {timeline_log.JAVA_OPTIONS}"
        return Node(self._build, [*arguments, *options], java_options, self._log_directory / f"{name}.log")

    def _read_sent_bytes(self, name: str) -> dict[str, float]:
        """Returns what a coordinator has sent for each purpose. Releases before 0.3.0 have no such metric."""
        pattern = r'^ldfi_coordinator_sent_bytes_total\{purpose="(\w+)"} (\S+)$'
        samples = re.findall(pattern, self._read_metrics(name), re.MULTILINE)
        return {purpose: float(byte_count) for purpose, byte_count in samples}

    def _read_metrics(self, name: str) -> str:
        coordinators = json.loads((self._cluster_directory / "cluster.json").read_text())["coordinators"]
        address = next(coordinator for coordinator in coordinators if coordinator["name"] == name)
        tls_directory = self._cluster_directory / "tls"
        context = ssl.create_default_context(cafile=tls_directory / "ca.crt")
        context.load_cert_chain(tls_directory / "client.crt", tls_directory / "client.key")
        context.check_hostname = False
        with contextlib.closing(HTTPSConnection(address["host"], address["metrics_port"], context=context)) as server:
            server.request("GET", "/metrics")
            return server.getresponse().read().decode()

    def _wait_until(self, offset_s: float) -> bool:
        """Returns False if the run has ended before `offset_s` seconds from its start."""
        return not self._finished.wait(self._start_time + offset_s - time.time())

    def _follow_schedule(self) -> None:
        stalled_workers = [node for index, node in self.workers.items() if index % STALLED_WORKER_STRIDE == 1]
        if self._case.disturbance == Disturbance.KILL_AND_STALL:
            self._kill_and_stall(stalled_workers)
        elif self._case.disturbance == Disturbance.THROTTLE:
            while not self._finished.wait(THROTTLE_RUN_S):
                signal_nodes(stalled_workers, signal.SIGSTOP)
                time.sleep(THROTTLE_STOP_S)
                signal_nodes(stalled_workers, signal.SIGCONT)
        elif self._case.disturbance == Disturbance.CHURN:
            sampler = threading.Thread(target=self._measure_verdict_waits)
            sampler.start()
            self._replace_workers()
            sampler.join()
        elif self._case.disturbance == Disturbance.DEPARTURES and self._wait_until(FAULT_TIME_S):
            departing = [node for index, node in self.workers.items() if index % 10 < DEPARTING_WORKERS_OF_TEN]
            signal_nodes(departing, signal.SIGTERM)
        elif self._case.window_s:
            self._measure_coordinator_cpu(*self._case.window_s)

    def _kill_and_stall(self, stalled_workers: list[Node]) -> None:
        killed_nodes = [node for index, node in self.workers.items() if index % KILLED_WORKER_STRIDE == 0]
        # Every host must identify the leader before one of them kills it.
        if self.coordinators and self._wait_until(FAULT_TIME_S - RESTART_DELAY_S):
            states = self._build.read_cluster_status(self._cluster_directory)["nodes"]
            leader_names = [state["name"] for state in states if state["leader"]]
            killed_nodes += [node for name, node in self.coordinators.items() if name in leader_names]
        if not self._wait_until(FAULT_TIME_S):
            return
        signal_nodes(stalled_workers, signal.SIGSTOP)
        signal_nodes(killed_nodes, signal.SIGKILL)
        self._figures.update(killed_node_count=len(killed_nodes), stalled_worker_count=len(stalled_workers))
        if self._wait_until(FAULT_TIME_S + RESTART_DELAY_S):
            for node in killed_nodes:
                node.kill_process()
                node.start_process()

    def _replace_workers(self) -> None:
        """Each host follows the same sequence of indexes, and acts on those of its own workers."""
        for index in itertools.count():
            if not self._wait_until(index * CHURN_INTERVAL_S):
                return
            if index in self.workers:
                self.workers[index].process.send_signal(signal.SIGSTOP if index % 2 else signal.SIGKILL)
                replacement_index = index + self._case.worker_count
                self.workers[replacement_index] = self._start_worker(replacement_index)
                self._figures["replaced_worker_count"] = len(self.workers) - len(self._worker_indexes)

    def _measure_verdict_waits(self) -> None:
        waits_s = self._figures.setdefault("verdict_waits_s", [])
        while not self._finished.wait(WAIT_SAMPLE_INTERVAL_S):
            for name in self.coordinators:
                samples = re.findall(r"^ldfi_verdict_wait_seconds\S+ (\S+)$", self._read_metrics(name), re.MULTILINE)
                waits_s.extend(map(float, samples))

    def _measure_coordinator_cpu(self, start_s: int, end_s: int) -> None:
        if self._wait_until(start_s):
            initial_cpu_s = {node: node.read_cpu_seconds() for node in self.coordinators.values()}
            if self._wait_until(end_s):
                self._figures["coordinator_cores"] = [
                    (node.read_cpu_seconds() - cpu_s) / (end_s - start_s) for node, cpu_s in initial_cpu_s.items()
                ]

    def _read_histories(self, start_ms: float, end_ms: float) -> None:
        """Each experiment's latency counts from its first sending. A worker's pace is in experiments a second."""
        latency_counts: Counter[int] = Counter()
        paces = []
        for history_file in self._history_directory.glob("*.history"):
            sent_ms_by_task_id: dict[int, int] = {}
            counted_times_ms = []
            for line in history_file.read_text().split("\n")[:-1]:
                event = json.loads(line)
                sent_ms = sent_ms_by_task_id.setdefault(event["task_id"], event["time_ms"])
                is_in_window = start_ms <= event["time_ms"] <= end_ms
                if event.get("disposition") == "counted" and event["kind"] == "experiment" and is_in_window:
                    latency_counts[event["time_ms"] - sent_ms] += 1
                    counted_times_ms.append(event["time_ms"])
            if len(set(counted_times_ms)) > 1:
                paces.append(1000 * (len(counted_times_ms) - 1) / (counted_times_ms[-1] - counted_times_ms[0]))
        self._figures.update(latency_counts=list(latency_counts.items()), worker_paces=paces)


def signal_nodes(nodes: list[Node], signal_number: int) -> None:
    for node in nodes:
        node.process.send_signal(signal_number)
