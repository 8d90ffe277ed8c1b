"""Runs ordinary handler functions as a target with plain evidence and probes (docs/targets.md).

A handler takes a `Context`, makes its calls through it, and returns its result. Time is virtual.
Without `Promises` a handler may do anything deterministic, and ldfi runs the whole system under each fault set.
"""

import json
import sys
from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field, replace
from typing import Any

from ldfi_target import Deployment, Encoder, Span, compute_effects, identify_build, write_answer

LATENCY_MS = 1
Json = dict[str, Any]


@dataclass(frozen=True)
class Promises:
    """Declares that handlers use only their `Context`, and share nothing but the counters in `state`.

    `check` runs after every whole run, reads only the counters in `checked_state`, and returns "pass" or the reason
    for a failure. ldfi may then predict fault sets without running them.
    """

    state: Sequence[str] = ()
    check: Callable[["FinalCounts"], str] | None = None
    checked_state: Sequence[str] = ()


@dataclass
class Invocation:
    """One run of the client or of a handler."""

    handlers: dict[str, Callable[["Context"], str]]
    state: Counter[str]
    faults: frozenset[str]
    stubs: Json
    mode: str
    promises: Promises | None = None
    true_tests: frozenset[str] | None = None
    deployment: Deployment | None = None
    # Handlers run in program order and not in virtual time, so tests read the additions of an earlier pass.
    known_additions: list[tuple[str, int]] = field(default_factory=list)
    additions: list[tuple[str, int]] = field(default_factory=list)
    has_read_counter: bool = False


@dataclass
class Context:
    """What a handler can do. `message` is its request."""

    invocation: Invocation
    message: Json
    span: Span
    path_prefix: str
    _time_ms: int
    name_counts: Counter[str] = field(default_factory=Counter)

    @property
    def state(self) -> Counter[str]:
        """Any state that all handlers of a run share."""
        self._forbid_under_promises("state", "add_to_counter and test_counter")
        return self.invocation.state

    @property
    def mode(self) -> str:
        """The invocation's mode. The client checks the final state only in "whole-run", which experiments have too."""
        self._forbid_under_promises("mode", "Promises.check")
        return self.invocation.mode

    @property
    def time_ms(self) -> int:
        self._forbid_under_promises("time_ms", "sleep, and fixed timeouts")
        return self._time_ms

    @time_ms.setter
    def time_ms(self, time_ms: int) -> None:
        self.sleep(time_ms - self.time_ms)

    def sleep(self, duration_ms: int) -> None:
        self._time_ms += duration_ms

    def call_instance(self, call_name: str, instance: str, timeout_ms: int, **message: Any) -> str:
        """Makes the next attempt of `call_name`, waits for it, and returns its result."""
        name = self._number_name(call_name)
        path = self.path_prefix + name
        request = json.dumps([instance.rpartition(".")[0], message], sort_keys=True)
        stubs, deployment = self.invocation.stubs, self.invocation.deployment
        fields = deployment.get_span_fields(instance) if deployment else {}
        rpc = self.span.add_child("rpc", name, self._time_ms, instance=instance, input=request, **fields)
        effects = compute_effects(self.invocation.faults, rpc, path)
        stub = stubs.get(path, None if self.path_prefix else stubs.get(call_name))
        result: str | None = None
        sent_ms = self._time_ms + LATENCY_MS
        if stub is not None:
            result = {"drop": None, "refuse": "unavailable"}.get(stub["action"], stub.get("result"))
            sent_ms += stub["delay_ms"]
        elif not effects.drops_request:
            result = effects.injected_result
            if result is None:
                handler = run_handler(self.invocation, request, path + "/", sent_ms)
                rpc.children.append(handler)
                result, sent_ms = handler.result, handler.end_ms + effects.handler_delay_ms
        deadline_ms = self._time_ms + timeout_ms
        if result is None or effects.drops_response or sent_ms + LATENCY_MS > deadline_ms:
            rpc.set_result("timeout", deadline_ms)
        else:
            rpc.set_result(result, sent_ms + LATENCY_MS)
        self._time_ms = rpc.end_ms
        return rpc.result

    def run_in_parallel(self, branches: list[Callable[[], str]]) -> list[str]:
        """Starts all branches now, and waits for all. They must share nothing but counters."""
        start_ms, end_ms, results = self._time_ms, self._time_ms, []
        for branch in branches:
            self._time_ms = start_ms
            results.append(branch())
            end_ms = max(end_ms, self._time_ms)
        self._time_ms = end_ms
        return results

    def add_to_counter(self, name: str, key: str) -> None:
        """Adds 1 to the counter `key`. Like the name of a call, `name` identifies this position in the handler."""
        self.span.add_child("counter_add", self._number_name(name), self._time_ms, key=key)
        self.invocation.additions.append((key, self._time_ms))

    def test_counter(self, name: str, key: str, at_least: int) -> bool:
        """Returns whether the counter `key` had `at_least` additions in earlier milliseconds."""
        name = self._number_name(name)
        invocation = self.invocation
        if invocation.true_tests is None or self.path_prefix:
            invocation.has_read_counter = True
            # A loop may end only on the additions of this pass.
            is_true = any(
                sum(each == key and time_ms < self._time_ms for each, time_ms in additions) >= at_least
                for additions in (invocation.known_additions, invocation.additions)
            )
        else:
            is_true = name in invocation.true_tests
        return add_test(self.span, name, self._time_ms, is_true, key=key, at_least=at_least)

    def _number_name(self, name: str) -> str:
        self.name_counts[name] += 1
        return f"{name}@{self.name_counts[name]}"

    def _forbid_under_promises(self, attribute: str, replacement: str) -> None:
        if self.invocation.promises is not None:
            raise SystemExit(f"Context.{attribute} breaks the Promises: use {replacement}, or declare none")


@dataclass
class FinalCounts:
    """The counters after a run, as the final check reads them."""

    invocation: Invocation
    root: Span
    results: dict[str, bool] = field(default_factory=dict)

    def has_at_least(self, key: str, at_least: int) -> bool:
        name = f"{key}>={at_least}"
        if name not in self.results:
            true_tests = self.invocation.true_tests
            count = sum(each == key for each, _ in self.invocation.additions)
            is_true = count >= at_least if true_tests is None else name in true_tests
            add_test(self.root, name, self.root.end_ms, is_true, key=key, at_least=at_least, final=True)
            self.results[name] = is_true
        return self.results[name]

    def count_up_to(self, key: str, limit: int) -> int:
        """Returns the count of `key`, or `limit` if that is smaller."""
        return next((count for count in range(limit) if not self.has_at_least(key, count + 1)), limit)


def add_test(parent: Span, name: str, time_ms: int, is_true: bool, **fields: Any) -> bool:
    parent.add_child("counter_test", name, time_ms, **fields).set_result(json.dumps(is_true), time_ms)
    return is_true


def run_handler(invocation: Invocation, request: str, path_prefix: str, start_ms: int) -> Span:
    """Runs the handler that `request`, the `input` of an attempt, is for. It first computes for 1 ms."""
    service, message = json.loads(request)
    context = Context(invocation, message, Span("internal", "handler", start_ms), path_prefix, start_ms + 1)
    result = invocation.handlers[service](context)
    return context.span.set_result(result, context._time_ms)


def run_invocation(invocation: Invocation, request: str) -> tuple[Span, str | None]:
    """Returns the root span, and a reason if both the client and the final check fail.

    Repeats the run until its tests have read its own additions. Each pass is right for longer than the last.
    """
    root = run_handler(invocation, request, "", 0)
    if invocation.has_read_counter and invocation.additions != invocation.known_additions:
        next_pass = replace(invocation, state=Counter(), known_additions=invocation.additions, additions=[])
        return run_invocation(next_pass, request)
    check = invocation.promises and invocation.promises.check
    if not check or invocation.mode != "whole-run":
        return root, None
    if root.result == "pass":
        root.result = check(FinalCounts(invocation, root))
        return root, None
    # The spans of a failed client stay as they are, so the tests go to a span that is not reported.
    verdict = check(FinalCounts(invocation, Span("internal", "check", root.end_ms)))
    return root, None if verdict == "pass" else f"{root.result}; final check: {verdict}"


def list_counters(spans: list[Json], promises: Promises | None) -> Json:
    """Returns the fields by which ldfi detects a misspelt counter. One that a handler tests needs no final check."""
    asserted = {span["key"] for span in spans if span.get("final")}
    added = {span["key"] for span in spans if span["kind"] == "counter_add"}
    tested = {span["key"] for span in spans if span["kind"] == "counter_test"}
    declared = set(promises.checked_state if promises else ())
    if asserted <= declared:
        # The check has misspelt no declared counter, and a short circuit may have left one unread.
        asserted = declared
    unchecked = tested - asserted - declared
    return {"asserted_counters": sorted(asserted), "incremented_counters": sorted(added - unchecked)}


def serve_handlers(
    handlers: dict[str, Callable[[Context], str]],
    version: str | None = None,
    promises: Promises | None = None,
    deployment: Deployment | None = None,
) -> None:
    """Answers experiments and probes until the input ends. `handlers["client"]` returns "pass" for a good run."""
    build = identify_build(version)

    def answer_invocation(message: Json) -> Json:
        true_tests = frozenset(message["true_tests"]) if "true_tests" in message else None
        stubs, mode = message.get("stubs", {}), message.get("mode", "whole-run")
        faults = frozenset(message["faults"])
        invocation = Invocation(handlers, Counter(), faults, stubs, mode, promises, true_tests, deployment)
        request = message["callee"]["input"] if "callee" in message else json.dumps(["client", message["request"]])
        root, reason = run_invocation(invocation, request)
        encoder = Encoder()
        spans = [encoder.encode_span(span, parent) for span, parent in root.walk_tree()]
        outcome = "pass" if root.result == "pass" else "fail"
        return {"outcome": outcome, "reason": reason, **build, "spans": spans, **list_counters(spans, promises)}

    declarations: Json = {"probes": True}
    if deployment is not None:
        declarations["fault_kinds"] = deployment.list_fault_kinds()
    if promises is not None:
        state, check = list(promises.state), list(promises.checked_state)
        declarations["promises"] = {"equal_inputs": True, "fixed_timing": True, "state": state, "check": check}
    for line in sys.stdin:
        message = json.loads(line)
        if "sessions" in message:
            traces = [answer_invocation(invocation) for (invocation,) in message["sessions"]]
            answer = {"traces": traces} | list_counters([span for trace in traces for span in trace["spans"]], promises)
        else:
            answer = answer_invocation(message) | declarations
        write_answer({"id": message["id"], **build, **answer})
