#!/usr/bin/env python3
"""A small external target: a checkout whose retried payment can charge twice.

    ldfi run --target-command 'python3 examples/targets/checkout.py' --max-faults 2

With --idempotent, the payment service ignores a repeated charge.
"""

import sys
from collections.abc import Callable

from ldfi_target import Experiment, Span, serve_experiments

LATENCY_MS = 1
TIMEOUT_MS = 50
ATTEMPT_COUNT = 3
MEMBER_TIERS = ("silver", "gold")
FAILURES = ("timeout", "unavailable")


class Checkout:
    """One run in virtual time. Each decision depends only on the results of earlier sibling spans."""

    def __init__(self, experiment: Experiment, is_idempotent: bool) -> None:
        self.experiment = experiment
        self.is_idempotent = is_idempotent
        self.charge_count = 0

    def run_request(self) -> Span:
        root = Span("internal", "checkout", 0)
        last = self.call_with_retries(root, 0, "stock.reserve", 0, self.handle_lookup)
        if last.result != "ok":
            return root.set_result("the stock was not reserved", last.end_ms)

        # The request is read only through attribute_test spans, so that ldfi can merge equivalent requests.
        is_member = self.experiment.request.get("tier") in MEMBER_TIERS
        test = root.add_child("attribute_test", "is-member", last.end_ms, stage=1, key="tier", values=MEMBER_TIERS)
        test.result = "true" if is_member else "false"
        stage = 2
        if is_member:
            # The discount is optional: its result is ignored.
            last = self.call_with_retries(root, stage, "discount.get", last.end_ms, self.handle_lookup)
            stage += 1

        last = self.call_with_retries(root, stage, "payment.charge", last.end_ms, self.handle_charge)
        if last.result != "ok":
            return root.set_result("the payment failed", last.end_ms)
        test = root.add_child(
            "counter_test", "charged-twice", last.end_ms, stage=stage + 1, key="charges", at_least=2, final=True
        )
        test.result = "true" if self.charge_count >= 2 else "false"
        return root.set_result("the card was charged twice" if test.result == "true" else "pass", last.end_ms)

    def call_with_retries(
        self, parent: Span, stage: int, name: str, start_ms: int, handle: Callable[[Span], None]
    ) -> Span:
        """Tries replicas 0, 1 and 2 in turn. The loop has its own span, so the parent sees only the last result."""
        call = parent.add_child("internal", name, start_ms, stage=stage)
        service = name.split(".")[0]
        for index in range(ATTEMPT_COUNT):
            attempt = call.add_child(
                "rpc",
                f"{name}@{index + 1}",
                call.end_ms,
                stage=index,
                instance=f"{service}.{index}",
                timeout_ms=TIMEOUT_MS,
                latency_ms=LATENCY_MS,
                input=name,
                payload="",
            )
            self.run_attempt(attempt, handle)
            call.set_result(attempt.result, attempt.end_ms)
            if attempt.result not in FAILURES:
                break
        return call

    def run_attempt(self, attempt: Span, handle: Callable[[Span], None]) -> None:
        """The network layer. No attempt here is nested in another, so its path is its name."""
        faults = self.experiment.faults
        attempt.set_result("timeout", attempt.start_ms + TIMEOUT_MS)
        if f"drop-request:{attempt.name}" in faults:
            return
        result, sent_ms = "unavailable", attempt.start_ms + LATENCY_MS
        if f"crash:{attempt.fields['instance']}" not in faults:
            handler = attempt.add_child("internal", "handler", sent_ms)
            handle(handler)
            result, sent_ms = handler.result, handler.end_ms
        if f"drop-response:{attempt.name}" not in faults and sent_ms + LATENCY_MS <= attempt.end_ms:
            attempt.set_result(result, sent_ms + LATENCY_MS)

    def handle_lookup(self, handler: Span) -> None:
        handler.set_result("ok", handler.start_ms + 2)

    def handle_charge(self, handler: Span) -> None:
        handler.set_result("ok", handler.start_ms + 5)
        stage = 0
        if self.is_idempotent:
            # Shared state is read only through counter_test spans. Attempts are sequential, so every
            # addition so far is strictly earlier than this test.
            test = handler.add_child("counter_test", "is-charged", handler.start_ms, key="charges", at_least=1)
            test.result = "true" if self.charge_count >= 1 else "false"
            if test.result == "true":
                return
            stage = 1
        handler.add_child("counter_add", "charge", handler.start_ms, stage=stage, key="charges")
        self.charge_count += 1


def main() -> None:
    is_idempotent = "--idempotent" in sys.argv[1:]
    version = "checkout-idempotent" if is_idempotent else "checkout"
    promises = ("structured", "attributes_traced", "endpoint_behavior", "independent_attempts")
    serve_experiments(lambda experiment: Checkout(experiment, is_idempotent).run_request(), version, promises)


if __name__ == "__main__":
    main()
