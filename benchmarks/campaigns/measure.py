#!/usr/bin/env python3
"""Times cases of docs/performance.md through the command line, with the builds in turn and new JVMs for each run.

On several hosts, start the same command on each, with its own --host. See benchmarks/README.md.
"""

import argparse
import contextlib
import json
import os
import re
import shutil
import signal
import sys
import tempfile
from dataclasses import replace
from pathlib import Path
from typing import Any

from barrier import Barrier
from build import Build
from cases import CASES, EXAMPLES_DIRECTORY, GENERATED_MESHES, Case, Disturbance
from client import Client
from nodes import LocalNodes, Placement
from summarize import RECORD_FORMAT_VERSION, print_runs

LOOPBACK_HOST = "127.0.0.1"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", choices=CASES, metavar="CASE", help=", ".join(CASES))
    parser.add_argument(
        "--build", action="append", required=True, type=Build.parse_argument, metavar="NAME=CHECKOUT", dest="builds"
    )
    parser.add_argument("--output", required=True, type=Path, help="the directory for this host's records and logs")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument(
        "--mesh", nargs="+", type=Path, metavar="FILE", help="replaces the cases' mesh; campaigns take them in turn"
    )
    parser.add_argument("--options", default="", help="further options of `ldfi run`, as --options='--max-faults 2'")
    parser.add_argument("--serve", metavar="COMMAND", help="on a cluster, the target is `COMMAND MESH`")
    parser.add_argument("--timeline", action="store_true", help="the nodes log what timeline.py reads")
    parser.add_argument("--save", type=Path, metavar="DIR", help="keeps a build's last campaign N as DIR/BUILD/N")
    parser.add_argument("--baseline", type=Path, metavar="DIR", help="campaign N starts warm from DIR/BUILD/N")
    parser.add_argument("--workers", type=int, help="replaces the worker count of the cases on a cluster")
    parser.add_argument("--slots", type=int, help="replaces the slot count of each worker")
    parser.add_argument("--max-duration-s", type=int, help="replaces the time limit of the cases")
    parser.add_argument("--cluster", type=Path, help="from `ldfi cluster init --workers 1`; default: on loopback")
    parser.add_argument("--hosts", nargs="+", default=[LOOPBACK_HOST], help="the first one submits the campaigns")
    parser.add_argument("--host", default=LOOPBACK_HOST, help="this machine, as named in --hosts")
    parser.add_argument("--first-worker-host", type=int, default=0, help="hosts before this index run no workers")
    parser.add_argument("--barrier-port", type=int, default=7399, help="on the first host")
    arguments = parser.parse_args()
    if arguments.host not in arguments.hosts:
        parser.error(f"--host {arguments.host} is not among --hosts")
    if arguments.serve and not all(CASES[name].worker_count for name in arguments.cases):
        parser.error("--serve needs cases on a cluster; time_campaigns.py has it for embedded campaigns")
    if len(arguments.hosts) > 1 and not arguments.cluster:
        parser.error("several --hosts need --cluster")
    if arguments.host == arguments.hosts[0]:
        baselines = [arguments.baseline / build.name / "0" for build in arguments.builds if arguments.baseline]
        for path in [*(arguments.mesh or []), *baselines]:
            if not path.exists():
                parser.error(f"{path} does not exist")
    if arguments.save and arguments.baseline and arguments.save.resolve() == arguments.baseline.resolve():
        parser.error("--save and --baseline name the same directory")
    return arguments


def merge_options(case_options: str, extra_options: str) -> str:
    """An option among `extra_options` replaces the case's of the same name."""
    options = re.split(r" (?=--)", case_options)
    kept = [option for option in options if option.partition(" ")[0] not in extra_options.split()]
    return " ".join([*kept, extra_options])


class Driver:
    def __init__(self, arguments: argparse.Namespace, scratch_directory: Path) -> None:
        self._arguments = arguments
        self._scratch_directory = scratch_directory
        self._is_client = arguments.host == arguments.hosts[0]
        self._barrier = Barrier(arguments.hosts, arguments.host, arguments.barrier_port)
        # A launcher's first call writes its class archive.
        for build in arguments.builds:
            build.run_command("--version")
        cluster_directory = scratch_directory / "cluster"
        if arguments.cluster:
            shutil.copytree(arguments.cluster, cluster_directory)
        else:
            is_elastic = any(CASES[name].disturbance == Disturbance.DEPARTURES for name in arguments.cases)
            options = ["--workers", 1, "--standbys", 0, *(["--elastic"] if is_elastic else [])]
            arguments.builds[0].run_command("cluster", "init", "--dir", cluster_directory, *options)
        self._placement = Placement(cluster_directory, arguments.host, arguments.hosts[arguments.first_worker_host:])

    def measure_run(self, case_name: str, build: Build) -> dict[str, Any]:
        case = CASES[case_name]
        case = replace(
            case,
            worker_count=case.worker_count and (self._arguments.workers or case.worker_count),
            slot_count=self._arguments.slots or case.slot_count,
            options=merge_options(case.options, self._arguments.options),
            max_duration_s=self._arguments.max_duration_s or case.max_duration_s,
            serve_command=self._arguments.serve,
            logs_timeline=self._arguments.timeline,
        )
        run_id = f"{self._barrier.wait_for_hosts():.3f}"
        record: dict[str, Any] = dict(run_id=run_id, case=case_name, build=build.name)
        record["is_warm"] = self._arguments.baseline is not None
        log_directory = self._arguments.output / f"{run_id}-{case_name}-{build.name}"
        log_directory.mkdir(parents=True)
        with tempfile.TemporaryDirectory(dir=self._scratch_directory) as name:
            mesh_files = self._arguments.mesh or [self._prepare_mesh(case)]
            cluster_directory = self._placement.cluster_directory
            baseline = self._arguments.baseline and self._arguments.baseline / build.name
            client = Client(build, case, mesh_files, baseline, cluster_directory, Path(name), log_directory)
            record.update(self._run_on_cluster(client) if case.worker_count else client.run_campaigns(None))
            client.read_results(record.get("campaigns", []))
            if self._arguments.save and self._is_client:
                client.save_campaigns(self._arguments.save / build.name)
        record["format_version"] = RECORD_FORMAT_VERSION
        with (self._arguments.output / f"{self._arguments.host}.jsonl").open("a") as records:
            print(json.dumps(record), file=records)
        return record

    def _prepare_mesh(self, case: Case) -> Path:
        if case.mesh not in GENERATED_MESHES:
            return EXAMPLES_DIRECTORY / f"{case.mesh}.yaml"
        mesh_file = self._scratch_directory / f"{case.mesh}.yaml"
        if self._is_client and not mesh_file.exists():
            generator = self._arguments.builds[-1]
            mesh_file.write_text(generator.run_command("mesh", "generate", *GENERATED_MESHES[case.mesh].split()))
        return mesh_file

    def _run_on_cluster(self, client: Client) -> dict[str, Any]:
        figures: dict[str, Any] = {}
        client.register_targets()
        nodes = LocalNodes(client.build, client.case, self._placement, client.data_directory, client.log_directory)
        try:
            if self._is_client:
                figures.update(worker_count=client.prepare_cluster(), host_count=len(self._arguments.hosts))
            self._barrier.wait_for_hosts()
            nodes.start_schedule()
            if self._is_client:
                figures.update(client.run_campaigns(nodes))
            self._barrier.wait_for_hosts()
            return {**figures, **nodes.collect_figures()}
        finally:
            nodes.kill_processes()


def main() -> int:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(os.EX_SOFTWARE))
    records = []
    with tempfile.TemporaryDirectory() as name:
        driver = Driver(arguments, Path(name))
        for _ in range(arguments.repeats):
            for case_name in arguments.cases:
                for build in arguments.builds:
                    records.append(driver.measure_run(case_name, build))
                    with contextlib.redirect_stdout(sys.stderr):
                        print_runs(records[-1:])
    return print_runs(records)


if __name__ == "__main__":
    sys.exit(main())
