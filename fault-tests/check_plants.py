#!/usr/bin/env python3
"""Tests the fault test: builds ldfi with each planted bug of plants/, and requires the named check to fail."""

import argparse
import os
import re
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent


def read_header(patch: Path, name: str) -> str:
    return str(re.findall(rf"^{name}: (.*)$", patch.read_text(encoding="utf-8"), re.MULTILINE)[0])


def copy_sources(directory: Path) -> None:
    """Copies the working tree without the files that git ignores."""
    command = ["git", "ls-files", "--cached", "--others", "--exclude-standard"]
    for name in subprocess.check_output(command, cwd=DIRECTORY.parent, text=True).splitlines():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(DIRECTORY.parent / name, directory / name)


def is_plant_detected(output_directory: Path, patch: Path) -> bool:
    directory = output_directory / patch.stem
    source_directory, log_path = directory / "source", directory / "output.log"
    copy_sources(source_directory)
    script, *options = read_header(patch, "Command").split()
    commands: list[list[str | Path]] = [
        ["git", "apply", patch],
        ["mvn", "-q", "-B", "-Dmaven.test.skip=true", "package"],
        [DIRECTORY / script, "--jar", "target/ldfi.jar", "--output", directory / "run", *options],
    ]
    with log_path.open("wb") as log:
        for command in commands:
            if subprocess.run(command, cwd=source_directory, stdout=log, stderr=log).returncode != 0:
                break
    shutil.rmtree(source_directory)
    failed_checks = re.findall(r"^FAILED (\w+)", log_path.read_text(encoding="utf-8"), re.MULTILINE)
    is_detected = read_header(patch, "Check") in failed_checks
    print(f"{patch.stem}: {'detected' if is_detected else f'NOT DETECTED, see {log_path}'} {failed_checks}", flush=True)
    return is_detected


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("patches", type=Path, nargs="*", default=sorted((DIRECTORY / "plants").glob("*.patch")))
    parser.add_argument("--output", type=Path, required=True, help="a new directory outside the repository")
    parser.add_argument("--jobs", type=int, default=max(1, (os.cpu_count() or 1) // 8), help="plants to run at once")
    options = parser.parse_args()
    patches = [patch.resolve() for patch in options.patches]
    with ThreadPoolExecutor(options.jobs) as executor:
        results = list(executor.map(partial(is_plant_detected, options.output.resolve()), patches))
    print(f"plants: {results.count(True)} passed, {results.count(False)} failed")
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
