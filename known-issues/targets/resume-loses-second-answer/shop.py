"""A shop that answers pass and then fail under drop-response:pay@1. The run of drop-request:pay@1 takes 8 s."""

import json
import sys
import time

from ldfi_target import Encoder, Span, compute_effects, write_answer


def write_evidence(experiment_id: int, root: Span) -> None:
    encoder = Encoder()
    spans = [encoder.encode_span(span, parent) for span, parent in root.walk_tree()]
    write_answer({"id": experiment_id, "outcome": "pass" if root.result == "pass" else "fail", "version": "v1", "spans": spans})


for line in sys.stdin:
    experiment = json.loads(line)
    root = Span("internal", "run", 0).set_result("not paid", 0)
    for index in range(4):
        attempt = root.add_child("rpc", f"pay@{index + 1}", 0, instance=f"bank.{index}")
        effects = compute_effects(experiment["faults"], attempt, attempt.name)
        if not effects.drops_request and not effects.injected_result:
            attempt.add_child("internal", "handler", 0)
        is_lost = effects.drops_request or effects.drops_response
        attempt.result = "timeout" if is_lost else effects.injected_result or "ok"
        if attempt.result == "ok":
            root.result = "pass"
            break
    is_charged_twice = experiment["faults"] == ["drop-response:pay@1"]
    if experiment["faults"] == ["drop-request:pay@1"]:
        time.sleep(8)
    write_evidence(experiment["id"], root)
    if is_charged_twice:
        write_evidence(experiment["id"], root.set_result("charged twice", 0))
        print("second answer written", file=sys.stderr, flush=True)
