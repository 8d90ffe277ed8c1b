"""Submits the campaigns of one run, and reads their figures."""

import json
import os
import shlex
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from answers import check_answer, compute_digest
from build import Build
from cases import EXAMPLES_DIRECTORY, Case, Disturbance
from nodes import STALLED_WORKER_STRIDE, LocalNodes

READY_TIMEOUT_S = 180
EXPORT_TIMEOUT_S = 180
BACKGROUND_LEAD_TIME_S = 20


@dataclass(frozen=True)
class Client:
    build: Build
    case: Case
    mesh_files: list[Path]
    baseline_directory: Path | None
    cluster_directory: Path
    data_directory: Path
    log_directory: Path

    def register_targets(self) -> None:
        for mesh_file in self.mesh_files if self.case.serve_command else []:
            command = f"{self.case.serve_command} {shlex.quote(str(mesh_file))}"
            options = ["--dir", self.cluster_directory, "--name", mesh_file.stem, "--target-command", command]
            self.build.run_command("cluster", "register-target", *options)

    def prepare_cluster(self) -> int:
        """Returns the number of live workers, which is less than the case's only after the timeout."""
        deadline = time.monotonic() + READY_TIMEOUT_S
        while True:
            status = self.build.read_cluster_status(self.cluster_directory)
            live_count: int = status["live_worker_count"] or 0
            if (status["state"] == "healthy" and live_count == self.case.worker_count) or time.monotonic() > deadline:
                break
        has_stalls = self.case.disturbance in (Disturbance.KILL_AND_STALL, Disturbance.CHURN)
        min_count = live_count - (live_count // STALLED_WORKER_STRIDE if has_stalls else 0)
        self.build.run_command("cluster", "set-min-workers", "--dir", self.cluster_directory, min_count)
        if self.case.background_options:
            options = ["--cluster", self.cluster_directory, *self.case.background_options.split()]
            for _ in range(self.case.background_count):
                self.build.run_command("submit", EXAMPLES_DIRECTORY / "playback.yaml", *options)
            time.sleep(BACKGROUND_LEAD_TIME_S)
        return live_count

    def run_campaigns(self, nodes: LocalNodes | None) -> dict[str, Any]:
        campaigns: list[dict[str, Any]] = []
        figures: dict[str, Any] = {"campaigns": campaigns}
        start_time = time.monotonic()
        with ThreadPoolExecutor(self.case.concurrency) as pool:
            for count in self.case.heap_sample_counts or (self.case.campaign_count,):
                campaigns += pool.map(self._run_campaign, range(len(campaigns), count))
                if nodes and self.case.heap_sample_counts:
                    for role, group in nodes.list_by_role().items():
                        heap_mib = max(node.measure_live_heap_mib() for node in group)
                        figures[f"{role}_heap_mib_after_{count}"] = round(heap_mib, 1)
        figures["total_s"] = time.monotonic() - start_time
        if self.case.background_options:
            summaries = json.loads(self.build.run_command("status", "--cluster", self.cluster_directory, "--json"))
            figures["background_experiment_counts"] = [
                summary["experiment_count"] for summary in summaries[:self.case.background_count]
            ]
        return figures

    def read_results(self, campaigns: list[dict[str, Any]]) -> None:
        """Adds to `campaigns` what their output directories hold. This runs after the nodes have stopped."""
        with ThreadPoolExecutor(os.cpu_count()) as pool:
            for campaign, figures in zip(campaigns, pool.map(self._read_result, range(len(campaigns)))):
                campaign.update(figures)

    def save_campaigns(self, directory: Path) -> None:
        for index in range(self.case.campaign_count):
            shutil.rmtree(directory / str(index), ignore_errors=True)
            if (self.data_directory / str(index)).exists():
                shutil.copytree(self.data_directory / str(index), directory / str(index))

    def _get_mesh_file(self, index: int) -> Path:
        return self.mesh_files[index % len(self.mesh_files)]

    def _run_campaign(self, index: int) -> dict[str, Any]:
        mesh_file = self._get_mesh_file(index)
        target = f"--target={mesh_file.stem}" if self.case.serve_command else mesh_file
        arguments = ["run", target, *self.case.options.split()]
        arguments += ["--output", self.data_directory / str(index)]
        arguments += ["--baseline", self.baseline_directory / str(index)] if self.baseline_directory else []
        arguments += ["--max-duration", f"{self.case.max_duration_s}s"]
        arguments += ["--cluster", self.cluster_directory] if self.case.worker_count else []
        if self.case.arrivals:
            delay_s, team = self.case.arrivals[index]
            arguments += ["--team", team]
            time.sleep(delay_s)
        start_time = time.monotonic()
        with (self.log_directory / f"client-{index}.log").open("w") as log:
            process = self.build.start_process(*arguments, stdout=log, stderr=log)
        timer = threading.Timer(self.case.max_duration_s + EXPORT_TIMEOUT_S, process.kill)
        timer.daemon = True
        timer.start()
        _, wait_status, usage = os.wait4(process.pid, 0)
        process.returncode = os.waitstatus_to_exitcode(wait_status)
        timer.cancel()
        return {
            "exit_code": process.returncode,
            "command_s": time.monotonic() - start_time,
            "command_cpu_s": usage.ru_utime + usage.ru_stime,
        }

    def _read_result(self, index: int) -> dict[str, Any]:
        output_directory = self.data_directory / str(index)
        if not (output_directory / "result.json").exists():
            return {"errors": [f"no result.json; see {self.log_directory / f'client-{index}.log'}"]}
        result = json.loads((output_directory / "result.json").read_text())
        if "parts" in result:
            return self._read_parts(self._get_mesh_file(index), output_directory, result)
        keys = ("stop_reason", "complete_up_to", "duration_ms", "experiment_count", "round_count", "progress")
        return {
            **{key: result[key] for key in keys},
            "finding_count": len(result["findings"]),
            **check_answer(self.build, self._get_mesh_file(index), output_directory, result),
        }

    def _read_parts(self, mesh_file: Path, output_directory: Path, result: Any) -> dict[str, Any]:
        parts = result["parts"]
        names = [part["part"]["name"] for part in parts if part["stop_reason"] == "complete"]
        with ThreadPoolExecutor(os.cpu_count()) as pool:
            listings = pool.map(
                lambda name: self.build.run_command("fault-sets", output_directory / "parts" / name), names
            )
            digests = {f"{mesh_file.name} {name}": compute_digest(listing) for name, listing in zip(names, listings)}
        return {
            "stop_reason": "complete" if len(names) == len(parts) else f"{len(names)}-of-{len(parts)}-parts",
            "experiment_count": sum(part["experiment_count"] for part in parts),
            "finding_count": sum(part["finding_count"] for part in parts),
            "part_digests": digests,
            "errors": [],
        }
