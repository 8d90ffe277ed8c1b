"""Runs the command in its arguments as a target, and changes its answers as the variable MODE says."""

import json
import os
import subprocess
import sys
from pathlib import Path
from typing import Any

MODE = os.environ["MODE"]
CRASH = ["crash:session.0"]


def is_first_change() -> bool:
    """Returns true once among all processes of the target."""
    try:
        Path(os.environ["MARKER"]).touch(exist_ok=False)
    except FileExistsError:
        return False
    return True


def change_answer(question: dict[str, Any], answer: dict[str, Any]) -> None:
    if MODE == "probe-nondeterminism" and "sessions" in question:
        answer["nondeterminism"] = "two runs differed"
    elif MODE == "exit-127" and question.get("faults"):
        sys.exit(127)
    elif MODE == "deploy" and question.get("faults") and is_first_change():
        Path(os.environ["DEPLOYED"]).write_text("second")
    elif MODE == "violation" and question.get("faults") == CRASH and is_first_change():
        answer["outcome"], answer["spans"][0]["result"] = "fail", "wrong page"
    elif MODE == "lost-span" and question.get("faults") == CRASH and is_first_change():
        answer["spans"].pop()
    elif MODE == "nondeterminism" and question.get("faults") == CRASH and is_first_change():
        answer["nondeterminism"] = "two runs differed"


def main() -> None:
    target = subprocess.Popen(sys.argv[1:], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    assert target.stdin and target.stdout
    for line in sys.stdin:
        print(line, end="", file=target.stdin, flush=True)
        answer = json.loads(target.stdout.readline())
        change_answer(json.loads(line), answer)
        print(json.dumps(answer), flush=True)
        if MODE == "exit-after-failure" and answer.get("outcome") == "fail":
            return


main()
