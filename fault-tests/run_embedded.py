#!/usr/bin/env python3
"""Cuts the power and fills the disk under one embedded campaign, which must lose nothing that it showed. Needs root."""

import argparse
import json
import os
import random
import re
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import namespaces
from disk import Disk, run_command
from history import Json
from run_local import REPOSITORY, install_program
from workloads import WORKLOADS

WORKLOAD = WORKLOADS["unpacked"]
FAULT_KINDS = ("power-loss",) * 4 + ("full-disk",) * 2
COMMAND_TIMEOUT_S = 300
PROGRESS_PATTERN = re.compile(r"([\d,]+) experiments?, ")


class EmbeddedCampaign:
    """Each method that checks a promise yields its violations."""

    def __init__(self, program: Path, disk: Disk) -> None:
        self._program = program
        self._disk = disk
        self._output = disk.data_directory
        options = ("--workers", "1", "--output", str(self._output))
        self._command = [str(program), "run", *WORKLOAD.get_arguments(), *options]
        self._shown_count = 0
        self._exported_lines: set[str] = set()

    def inject_fault(self, kind: str, delay_s: float) -> Iterator[str]:
        """Injects the fault delay_s after the second progress line."""
        with subprocess.Popen(self._command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as process:
            matches = filter(None, map(PROGRESS_PATTERN.search, process.stderr or ()))
            for _ in range(2):
                if match := next(matches, None):
                    self._shown_count = int(match[1].replace(",", ""))
            time.sleep(delay_s)
            if process.poll() is not None:
                yield f"the campaign exited with code {process.returncode} before the {kind}"
            elif kind == "power-loss":
                process.send_signal(signal.SIGSTOP)
                self._disk.discard_unsynced_writes()
                process.kill()
                process.wait()
                self._disk.remount_file_system()
            else:
                self._disk.fill_free_space()
                error_output = process.communicate(timeout=COMMAND_TIMEOUT_S)[1]
                if process.returncode != 4:
                    yield f"a full disk gave exit code {process.returncode}, expected 4: {error_output[-500:]}"
                self._disk.release_filled_space()

    def check_export(self, *options: str) -> Iterator[str]:
        """Resumes the campaign with options, cuts the power as soon as it exits, and reads its output directory."""
        process = subprocess.run([*self._command, *options], capture_output=True, text=True, timeout=COMMAND_TIMEOUT_S)
        self._disk.discard_unsynced_writes()
        self._disk.remount_file_system()
        if process.returncode not in (1, 3):
            yield f"resuming gave exit code {process.returncode}: {process.stderr[-500:]}"
            return
        experiment_count = self._read_result()["experiment_count"]
        lines = run_command(self._program, "experiments", self._output).splitlines()
        print(f"  {self._shown_count} experiments were shown, and {experiment_count} are exported", flush=True)
        if experiment_count < self._shown_count:
            yield f"{self._shown_count} experiments were shown, but {experiment_count} are left"
        if lost_lines := self._exported_lines - set(lines):
            yield f"{len(lost_lines)} exported experiments are lost, such as {min(lost_lines)}"
        if not len(lines) == len(set(lines)) == experiment_count:
            yield f"experiment_count is {experiment_count}, but {len(set(lines))} of {len(lines)} lines are distinct"
        self._exported_lines = set(lines)

    def check_answer(self) -> Iterator[str]:
        if (verdict := self._read_result()["verdict"]) != WORKLOAD.read_expected_verdict():
            yield f"the verdict is {verdict}, expected {WORKLOAD.read_expected_verdict()}"
        lines = run_command(self._program, "fault-sets", self._output).splitlines()
        if sorted(tuple(line.split()) for line in lines) != sorted(WORKLOAD.read_expected_sets(WORKLOAD.max_faults)):
            yield "the failing sets differ from the expected file"

    def _read_result(self) -> Json:
        return dict(json.loads((self._output / "result.json").read_bytes()))


def find_violations(campaign: EmbeddedCampaign, generator: random.Random) -> Iterator[str]:
    for kind in generator.sample(FAULT_KINDS, len(FAULT_KINDS)):
        print(f"{time.strftime('%T')} {kind}", flush=True)
        yield from campaign.inject_fault(kind, generator.choice([0, generator.uniform(0, 0.3)]))
        # A spent budget exports the log as it is, without running a lost experiment again.
        yield from campaign.check_export("--max-duration", "1ms")
    yield from campaign.check_export()
    yield from campaign.check_answer()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", type=Path, required=True, help="a new directory")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--jar", type=Path, default=REPOSITORY / "target" / "ldfi.jar")
    options = parser.parse_args()
    if not namespaces.is_in_namespaces():
        namespaces.restart_in_namespaces()
    directory = options.output.resolve()
    program = install_program(options.jar, directory / "program")
    namespaces.mount_temporary_directories(directory / "state")
    os.chdir(directory)
    campaign = EmbeddedCampaign(program, Disk(directory / "state"))
    violation_count = 0
    for violation in find_violations(campaign, random.Random(options.seed)):
        violation_count += 1
        print(f"FAILED check_embedded_campaign: {violation}", flush=True)
    print(f"embedded campaign: {len(FAULT_KINDS)} faults, {violation_count} violations")
    return 1 if violation_count else 0


if __name__ == "__main__":
    sys.exit(main())
