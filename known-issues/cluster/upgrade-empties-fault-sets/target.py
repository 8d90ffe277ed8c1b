"""A target command that fails under crash:billing.0. The run under crash:audit.0 passes after 40 s, which keeps the campaign running."""
import json
import sys
import time

for line in sys.stdin:
    experiment = json.loads(line)
    if "crash:audit.0" in experiment["faults"]:
        time.sleep(40)
    spans = [{"id": 0, "kind": "internal", "name": "root", "start_ms": 0, "end_ms": 0, "result": "pass", "child_count": 2}]
    for service in ("audit", "billing"):
        is_crashed = f"crash:{service}.0" in experiment["faults"]
        spans.append({"id": len(spans), "parent": 0, "kind": "rpc", "name": f"{service}@1", "instance": f"{service}.0",
                      "start_ms": 0, "end_ms": 0, "result": "unavailable" if is_crashed else "ok", "child_count": int(not is_crashed)})
        if not is_crashed:
            spans.append({"id": len(spans), "parent": len(spans) - 1, "kind": "internal", "name": "handler", "start_ms": 0, "end_ms": 0, "result": "ok"})
    outcome = {"outcome": "fail", "reason": "no invoice"} if "crash:billing.0" in experiment["faults"] else {"outcome": "pass"}
    spans[0]["result"] = outcome.get("reason", "pass")
    print(json.dumps({"id": experiment["id"], "version": "v1", "spans": spans, **outcome}), flush=True)
