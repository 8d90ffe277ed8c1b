"""A deterministic target with structured evidence. It exits under crash:billing.0, and under crash:ads.0 with crash:audit.0.

The second exit takes 100 s, unless ads.1 has crashed too. The argument names a file that gets the faults of each attempt.
"""
import sys
import time

from checkout import Checkout
from ldfi_target import Span, serve_experiments

SERVICES = ("billing", "audit", "ads")


def run_request(experiment):
    faults = experiment.faults
    with open(sys.argv[1], "a") as file:
        print(*sorted(faults), file=file)
    time.sleep(0.3)
    if "crash:billing.0" in faults:
        sys.exit(1)
    if {"crash:ads.0", "crash:audit.0"} <= faults:
        time.sleep(0 if "crash:ads.1" in faults else 100)
        sys.exit(1)
    checkout = Checkout(experiment, True)
    root = Span("internal", "checkout", 0)
    end_ms = 0
    for stage, service in enumerate(SERVICES):
        end_ms = checkout.call_with_retries(root, stage, f"{service}.get", end_ms, checkout.handle_lookup).end_ms
    return root.set_result("pass", end_ms)


serve_experiments(run_request, "v1", ("structured", "attributes_traced", "endpoint_behavior", "independent_attempts"))
