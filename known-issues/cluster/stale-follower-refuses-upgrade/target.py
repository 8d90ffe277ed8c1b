"""A target command that exits under the crash of any of its services, or with the argument "answer" reports a failure."""
import json
import sys
import time

SERVICE_COUNT = 100
for line in sys.stdin:
    experiment = json.loads(line)
    time.sleep(0.3)
    if experiment["faults"] and "answer" not in sys.argv:
        sys.exit(1)
    spans = [{"id": 0, "kind": "internal", "name": "root", "start_ms": 0, "end_ms": 0, "result": "pass", "child_count": SERVICE_COUNT}]
    for index in range(SERVICE_COUNT):
        spans.append({"id": len(spans), "parent": 0, "kind": "rpc", "name": f"s{index}@1", "instance": f"s{index}.0",
                      "start_ms": 0, "end_ms": 0, "result": "ok", "child_count": 1})
        spans.append({"id": len(spans), "parent": len(spans) - 1, "kind": "internal", "name": "handler", "start_ms": 0, "end_ms": 0, "result": "ok"})
    outcome = {"outcome": "fail", "reason": "error"} if experiment["faults"] else {"outcome": "pass"}
    print(json.dumps({"id": experiment["id"], "version": "v1", "spans": spans, **outcome}), flush=True)
