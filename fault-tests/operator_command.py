#!/usr/bin/env python3
"""Runs one `ldfi cluster` command, and appends it to a run's client history with the exit codes that it may have."""

import argparse
import subprocess
from collections.abc import Sequence
from pathlib import Path

from history import CLIENT_HISTORY, Operation, Recorder, get_time_ms

COMMAND_TIMEOUT_S = 300


def run_operator_command(
    program: Path, recorder: Recorder, expected_exit_codes: Sequence[int], command: str, *arguments: object
) -> Operation:
    """The response is standard output followed by standard error. The exit code is None after a timeout."""
    command_line = [str(program), "cluster", command, *map(str, arguments)]
    start_ms = get_time_ms()
    try:
        process = subprocess.run(command_line, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_S)
        exit_code, output = process.returncode, process.stdout + process.stderr
    except subprocess.TimeoutExpired:
        exit_code, output = None, ""
    parameters = {"arguments": command_line[3:], "expected_exit_codes": list(expected_exit_codes)}
    operation = Operation(f"cluster {command}", start_ms, get_time_ms() + 1, exit_code, parameters, output)
    recorder.append_record(operation)
    return operation


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, required=True, help="the ldfi launcher")
    parser.add_argument("--run", type=Path, required=True, help="the run directory")
    parser.add_argument("--expected-exit-code", type=int, default=0)
    parser.add_argument("command", help="such as backup")
    parser.add_argument("arguments", nargs=argparse.REMAINDER)
    options = parser.parse_args()
    recorder = Recorder(options.run / CLIENT_HISTORY)
    exit_codes = [options.expected_exit_code]
    print(run_operator_command(options.program, recorder, exit_codes, options.command, *options.arguments))


if __name__ == "__main__":
    main()
