"""A client that tries two replicas of `db`, on the library that the first argument names."""

import sys

# The tests put examples/targets on PYTHONPATH.
import ldfi_plain  # type: ignore[import]
import ldfi_probes  # type: ignore[import]
from ldfi_target import Deployment  # type: ignore[import]

INSTANCES = ("db.0", "db.1")
TIMEOUT_MS = 100
DEPLOYMENT = Deployment(zones={"db.0": "a", "db.1": "b"}, hosts={"db.0": "n1", "db.1": "n1"}, service_delay_ms=500)


def run_plain_client(context: ldfi_plain.Context) -> str:
    results = (context.call_instance("db.get", instance, TIMEOUT_MS) for instance in INSTANCES)
    return "pass" if "ok" in results else "no answer"


def run_structured_client(context: ldfi_probes.Context) -> str:
    results = (
        context.call_endpoint("db.get", number, "db.get", instance, TIMEOUT_MS)
        for number, instance in enumerate(INSTANCES, 1)
    )
    return "pass" if "ok" in results else "no answer"


if sys.argv[1] == "structured":
    ldfi_probes.serve_handlers(
        {"": run_structured_client, "db.get": lambda _: "ok"}, "1", False, DEPLOYMENT, is_structured=True
    )
else:
    ldfi_plain.serve_handlers(
        {"client": run_plain_client, "db": lambda _: "ok"}, deployment=DEPLOYMENT if sys.argv[1] == "plain" else None
    )
