"""A structured target whose export has a third attempt for one region, without an attribute_test span in the export."""
import json
import sys
from ldfi_target import Span, compute_effects

REGIONS = [f"r{index}" for index in range(200)]


def run_experiment(request, faults):
    root = Span("internal", "run", 0)
    entry = root.add_child("internal", "entry", 0, stage=0)
    for bit in range(8):
        values = [region for index, region in enumerate(REGIONS) if index >> bit & 1]
        test = entry.add_child("attribute_test", f"bit{bit}", 0, key="region", values=values, group="bits")
        test.set_result("true" if request["region"] in values else "false", 0)
    export = root.add_child("internal", "export", 0, stage=1)
    time_ms = 0
    for number in range(1, 4 if request["region"] == "r77" else 3):
        name = f"export@{number}"
        attempt = export.add_child("rpc", name, time_ms, stage=number - 1, instance=f"tracer.{number - 1}", timeout_ms=20, latency_ms=1, input="export")
        effects = compute_effects(faults, attempt, name)
        if not effects.drops_request and not effects.injected_result:
            attempt.add_child("internal", "handler", time_ms + 1).set_result("ok", time_ms + 1)
        is_lost = effects.drops_request or effects.drops_response
        time_ms += 20 if is_lost else 2
        if attempt.set_result("timeout" if is_lost else effects.injected_result or "ok", time_ms).result == "ok":
            break
    export.set_result(attempt.result, time_ms)
    return root.set_result("pass" if export.result == "ok" else "export failed", time_ms)


for line in sys.stdin:
    message = json.loads(line)
    root = run_experiment(message["request"], set(message["faults"]))
    ids, spans = {}, []
    for span, parent in root.walk_tree():
        ids[span] = len(ids)
        spans.append({"id": ids[span], "parent": ids.get(parent), "kind": span.kind, "name": span.name, "start_ms": span.start_ms,
                      "end_ms": span.end_ms, "result": span.result, "child_count": len(span.children), **span.fields})
    # A failed export loses the outcome.
    outcome = "pass" if root.result == "pass" else None
    print(json.dumps({"id": message["id"], "outcome": outcome, "version": "v1", "structured": True, "attributes_traced": True, "spans": spans}), flush=True)
