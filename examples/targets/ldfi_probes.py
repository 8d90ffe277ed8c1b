"""Building blocks for a structured target that runs probes (docs/targets.md).

Handlers run one after another in virtual time, so each must end before its attempt's timeout.
"""

import json
import sys
from collections import Counter
from collections.abc import Callable
from typing import Any

from ldfi_target import Deployment, Encoder, Span, compute_effects, identify_build, write_answer

LATENCY_MS = 1
CLIENT = ""


class Context:
    """One `internal` span under construction. Each method adds a child in the next stage, and returns its result."""

    def __init__(self, run: "Run", span: Span, attempt_path: str, span_path: str) -> None:
        self._run = run
        self._span = span
        # Faults and stubs name attempts from the invoked handler on. Forced tests name spans from their handler on.
        self._attempt_path = attempt_path
        self._span_path = span_path

    def run_step(self, name: str, step: "Handler") -> str:
        """Runs `step` in a nested span, so that the rest of this span depends only on its result."""
        child = self._add_child("internal", name)
        Context(self._run, child, self._attempt_path, f"{self._span_path}{name}/").run_handler(step)
        return self._wait_for(child)

    def call_endpoint(self, name: str, number: int, endpoint: str, instance: str, timeout_ms: int) -> str:
        attempt = self._add_child(
            "rpc", f"{name}@{number}", instance=instance, input=endpoint, timeout_ms=timeout_ms, latency_ms=LATENCY_MS
        )
        self._run.send_request(attempt, self._attempt_path + attempt.name)
        return self._wait_for(attempt)

    def add_to_counter(self, name: str, key: str) -> None:
        self._add_child("counter_add", name, key=key)
        self._run.counters[key] += 1
        # A test sees only strictly earlier additions.
        self._span.end_ms += 1

    def test_counter(self, name: str, key: str, at_least: int, is_final: bool = False) -> bool:
        is_true = self._run.counters[key] >= at_least
        if self._run.true_tests is not None and not self._attempt_path:
            is_true = self._span_path + name in self._run.true_tests
        self._add_child("counter_test", name, key=key, at_least=at_least, final=is_final).result = json.dumps(is_true)
        return is_true

    def run_handler(self, handler: "Handler") -> None:
        self._span.result = handler(self)

    def _add_child(self, kind: str, name: str, **fields: Any) -> Span:
        return self._span.add_child(kind, name, self._span.end_ms, stage=len(self._span.children), **fields)

    def _wait_for(self, child: Span) -> str:
        self._span.end_ms = child.end_ms
        return child.result


Handler = Callable[[Context], str]


class Run:
    """One experiment, or one invocation of a probe: the network and the shared counters."""

    def __init__(
        self, handlers: dict[str, Handler], message: dict[str, Any], deployment: Deployment | None = None
    ) -> None:
        self._deployment = deployment
        self.counters: Counter[str] = Counter()
        self.true_tests: list[str] | None = message.get("true_tests")
        self._handlers = handlers
        self._faults = set(message["faults"])
        self._stubs: dict[str, dict[str, Any]] = message.get("stubs", {})

    def invoke_handler(self, endpoint: str, span: Span, attempt_path: str) -> Span:
        Context(self, span, attempt_path, "").run_handler(self._handlers[endpoint])
        return span

    def send_request(self, attempt: Span, path: str) -> None:
        arrival_ms = attempt.start_ms + LATENCY_MS
        attempt.set_result("timeout", attempt.start_ms + attempt.fields["timeout_ms"])
        stub = self._stubs.get(path, self._stubs.get(path.rpartition("@")[0]))
        if self._deployment:
            attempt.fields |= self._deployment.get_span_fields(attempt.fields["instance"])
        effects = compute_effects(self._faults, attempt, path)
        if effects.drops_request or (stub and stub["action"] == "drop"):
            return
        if stub:
            result, sent_ms = stub.get("result", "unavailable"), arrival_ms + stub["delay_ms"]
        elif effects.injected_result:
            result, sent_ms = effects.injected_result, arrival_ms
        else:
            handler = attempt.add_child("internal", "handler", arrival_ms)
            self.invoke_handler(attempt.fields["input"], handler, f"{path}/")
            result, sent_ms = handler.result, handler.end_ms + effects.handler_delay_ms
        if not effects.drops_response and sent_ms + LATENCY_MS <= attempt.end_ms:
            attempt.set_result(result, sent_ms + LATENCY_MS)


def trace_run(
    handlers: dict[str, Handler], message: dict[str, Any], version: str, deployment: Deployment | None = None
) -> dict[str, Any]:
    """Returns the evidence of an experiment or of an invocation, which is `message`."""
    endpoint = message["callee"]["input"] if "callee" in message else CLIENT
    run = Run(handlers, message, deployment)
    root = run.invoke_handler(endpoint, Span("internal", "handler" if endpoint else "run", 0), "")
    encoder = Encoder()
    evidence = {
        "version": version,
        # No handler is given the request.
        "attributes_traced": True,
        "spans": [encoder.encode_span(span, parent) for span, parent in root.walk_tree()],
    }
    return evidence if endpoint else {**evidence, "outcome": "pass" if root.result == "pass" else "fail"}


def serve_handlers(
    handlers: dict[str, Handler],
    version: str,
    offers_probes: bool,
    deployment: Deployment | None = None,
    is_structured: bool = False,
) -> None:
    """Answers experiments and probes until the input ends. `handlers` has an entry for each `input` and for CLIENT.

    `is_structured` declares the promise "structured". So does `offers_probes`, since these probes rest on it.
    """
    promises = {"structured": is_structured or offers_probes}
    build = identify_build(version)
    for line in sys.stdin:
        message = json.loads(line)
        answer: dict[str, Any]
        if "sessions" in message:
            # A structured target gets one invocation in each session.
            traces = [trace_run(handlers, session[0], version, deployment) for session in message["sessions"]]
            answer = {"traces": [trace | promises for trace in traces]}
        else:
            answer = trace_run(handlers, message, version, deployment) | promises | {"structured_probes": offers_probes}
        if deployment:
            answer["fault_kinds"] = deployment.list_fault_kinds()
        write_answer({"id": message["id"], **build, **answer})
