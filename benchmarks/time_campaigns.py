#!/usr/bin/env python3
"""Times one `ldfi run` on each mesh file, start-up included. Exits with 1 if a run fails or its answer is wrong."""

import argparse
import hashlib
import json
import shlex
import subprocess
import sys
import tempfile
from pathlib import Path

from time_commands import LDFI, time_process

# The exit codes of the verdicts no-bug, bugs-found and incomplete.
VERDICT_EXIT_CODES = (0, 1, 3)
MAX_ERROR_LENGTH = 300


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("meshes", nargs="+", type=Path, metavar="MESH")
    parser.add_argument("--options", default="", help="options of `ldfi run`, as --options='--max-duration 5m'")
    parser.add_argument("--expected", type=Path, metavar="DIR", help="holds files named MESH.seed1.request0.kK.txt")
    parser.add_argument("--serve", metavar="COMMAND", help="the target is the external command `COMMAND MESH`")
    parser.add_argument("--ldfi", type=Path, default=LDFI, metavar="FILE", help="the launcher of another build")
    arguments = parser.parse_args()
    arguments.ldfi = arguments.ldfi.absolute()
    for path in [*arguments.meshes, arguments.expected, arguments.ldfi]:
        if path and not path.exists():
            parser.error(f"{path} does not exist")
    return arguments


def select_sets(listing: str, max_size: int) -> list[str]:
    return [line for line in listing.splitlines() if len(line.split()) <= max_size]


def compare_sets(listing: str, complete_size: int, expected_path: Path) -> tuple[bool, int]:
    """Returns whether the sets are equal up to the largest size at which both lists are complete, and that size."""
    size = min(complete_size, int(expected_path.stem.rpartition(".k")[2]))
    return select_sets(listing, size) == select_sets(expected_path.read_text(), size), size


def time_campaign(arguments: argparse.Namespace, mesh_path: Path, directory: Path) -> tuple[bool, str]:
    """Returns whether the run gave a verdict that agrees with the expected file, if any, and its line of figures."""
    output_directory = directory / "campaign"
    error_path = directory / "stderr"
    target = [str(mesh_path)]
    if arguments.serve:
        target = ["--target-command", f"{arguments.serve} {shlex.quote(str(mesh_path))}"]
    command = [arguments.ldfi, "run", *target, "--output", output_directory, *shlex.split(arguments.options)]
    sample, exit_code = time_process(command, Path.cwd(), directory / "stdout", error_path)
    line = f"{mesh_path.stem} {sample.wall_s:.1f}s cpu={sample.cpu_s:.0f}s {sample.resident_mib:.0f}MiB"
    result_path = output_directory / "result.json"
    if exit_code not in VERDICT_EXIT_CODES or not result_path.exists():
        return False, f"{line} FAILED with exit code {exit_code}: {error_path.read_text()[-MAX_ERROR_LENGTH:]}"

    result = json.loads(result_path.read_text())
    if "parts" in result:
        return True, f"{line} parts={len(result['parts'])} {result['verdict']}"
    listing = subprocess.check_output([arguments.ldfi, "fault-sets", output_directory], text=True)
    line += f" exp={result['experiment_count']} k={result['complete_up_to']} sets={len(listing.splitlines())}"
    if result["stop_reason"] == "complete":
        line += f" #{hashlib.sha256(listing.encode()).hexdigest()[:8]}"
    else:
        line += f" {result['stop_reason']}"
    pattern = f"{mesh_path.stem}.seed1.request0.k*.txt"
    expected_path = arguments.expected and max(arguments.expected.glob(pattern), default=None)
    if not expected_path:
        return True, line
    is_equal, size = compare_sets(listing, result["complete_up_to"] or 0, expected_path)
    return is_equal, f"{line} {'equal' if is_equal else 'DIFFERENT'}(k<={size})"


def main() -> int:
    arguments = parse_arguments()
    # The launcher's first call builds the jar and the class archive.
    subprocess.run([arguments.ldfi, "--version"], check=True, stdout=subprocess.DEVNULL)
    has_failure = False
    for mesh_path in arguments.meshes:
        with tempfile.TemporaryDirectory() as directory:
            is_correct, line = time_campaign(arguments, mesh_path, Path(directory))
        print(line, flush=True)
        has_failure |= not is_correct
    return int(has_failure)


if __name__ == "__main__":
    sys.exit(main())
