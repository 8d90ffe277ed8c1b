"""A client that fails only if both replicas of its bank are down. The argument selects how it fails."""

import os
import sys
import time

# The tests put examples/targets on PYTHONPATH.
from ldfi_plain import Context, serve_handlers  # type: ignore[import]

MODE = sys.argv[1]
SERVICE = "vault" if MODE == "moved" else "bank"


def run_client(context: Context) -> str:
    call_name = "charge" if MODE == "renamed" else "pay"
    if any(context.call_instance(call_name, f"{SERVICE}.{index}", 50) == "ok" for index in range(2)):
        return "pass"
    if MODE == "exit":
        sys.exit(1)
    if MODE == "hang":
        time.sleep(600)
    if MODE == "fail-once":
        if os.path.exists(sys.argv[2]):
            return "pass"
        os.mkdir(sys.argv[2])
    return "pass" if MODE == "fixed" else "not paid"


serve_handlers({"client": run_client, SERVICE: lambda context: "ok"})
