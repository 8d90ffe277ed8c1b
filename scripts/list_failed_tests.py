#!/usr/bin/env python3
"""Prints the name and the message of each failed test in the JUnit reports under the given directories."""

import sys
import textwrap
from pathlib import Path
from xml.etree import ElementTree

MAX_MESSAGE_LENGTH = 3000


def main() -> None:
    for directory in sys.argv[1:]:
        for report in sorted(Path(directory).glob("TEST-*.xml")):
            for case in ElementTree.parse(report).iter("testcase"):
                for failure in case.findall("failure") + case.findall("error"):
                    message = (failure.get("message") or failure.text or "").strip()
                    if len(message) > MAX_MESSAGE_LENGTH:
                        message = message[:MAX_MESSAGE_LENGTH // 2] + "\n...\n" + message[-MAX_MESSAGE_LENGTH // 2:]
                    print(f"FAILED {case.get('classname')}.{case.get('name')}\n{textwrap.indent(message, '    ')}")


if __name__ == "__main__":
    main()
