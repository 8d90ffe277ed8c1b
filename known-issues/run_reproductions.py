#!/usr/bin/env python3
"""Runs the reproductions of known issues as expected failures.

Each `run.sh LAUNCHER` exits with 1 while its bug exists, with 0 on the right result, and with 2 if it shows neither.
"""

import argparse
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parent
BUG_EXIT_CODE = 1
MAX_JOB_COUNT = 4


def check_reproduction(script: Path) -> bool:
    """Returns whether `script` still shows its bug."""
    result = subprocess.run(
        [script, ROOT.parent / "ldfi"],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        env={**os.environ, "PYTHONDONTWRITEBYTECODE": "1"},
    )
    name = script.parent.relative_to(ROOT)
    if result.returncode == BUG_EXIT_CODE:
        print(f"{name}: expected failure", flush=True)
    elif result.returncode == 0:
        print(f"{name}: FAILED: the bug is gone; replace this directory with a test, and update the README", flush=True)
    else:
        print(f"{name}: FAILED: exit code {result.returncode}\n{result.stdout}", flush=True)
    return result.returncode == BUG_EXIT_CODE


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", type=Path, nargs="+", help="areas or single reproductions")
    directories = parser.parse_args().directories
    scripts = [script for directory in directories for script in sorted(directory.resolve().rglob("run.sh"))]
    if not scripts:
        parser.error("the directories hold no run.sh")
    with ThreadPoolExecutor(min(MAX_JOB_COUNT, os.cpu_count() or 1)) as pool:
        return 0 if all(list(pool.map(check_reproduction, scripts))) else 1


if __name__ == "__main__":
    sys.exit(main())
