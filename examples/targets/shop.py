#!/usr/bin/env python3
"""A structured target that runs probes: a shop whose optional call can spend the retry budget of its payment.

    ldfi run --target-command 'python3 examples/targets/shop.py' --max-faults 2 --pack on

With --no-probes, it only injects faults.
"""

import sys

from ldfi_probes import CLIENT, Context, Handler, serve_handlers

FAILURES = ("timeout", "unavailable", "error")
ATTEMPT_COUNT = 3
RETRY_BUDGET = 1


def call_with_retries(context: Context, endpoint: str, timeout_ms: int, budget: str | None = None) -> str:
    """Tries replicas 0, 1 and 2 in turn, as long as the counter `budget` is below its limit."""

    def run_attempts(call: Context) -> str:
        for index in range(ATTEMPT_COUNT):
            result = call.call_endpoint(endpoint, index + 1, endpoint, f"{endpoint.split('.')[0]}.{index}", timeout_ms)
            if result not in FAILURES or index + 1 == ATTEMPT_COUNT:
                break
            if budget:
                if call.test_counter(f"is-spent-{index + 1}", budget, RETRY_BUDGET):
                    break
                call.add_to_counter(f"spend-{index + 1}", budget)
        return result

    return context.run_step(endpoint, run_attempts)


def run_client(context: Context) -> str:
    result = context.call_endpoint("checkout", 1, "shop.checkout", "shop.0", 1000)
    return "the checkout failed" if result in FAILURES else "pass"


def handle_checkout(context: Context) -> str:
    offers = call_with_retries(context, "offers.list", 100, "shop-retries")
    if call_with_retries(context, "bank.pay", 50, "shop-retries") in FAILURES:
        return "error"
    return "degraded" if offers in FAILURES else "ok"


def handle_offers(context: Context) -> str:
    return "error" if call_with_retries(context, "catalog.get", 20) in FAILURES else "ok"


def main() -> None:
    handlers: dict[str, Handler] = {
        CLIENT: run_client,
        "shop.checkout": handle_checkout,
        "offers.list": handle_offers,
        "bank.pay": lambda _: "ok",
        "catalog.get": lambda _: "ok",
    }
    serve_handlers(handlers, "shop", "--no-probes" not in sys.argv[1:], is_structured=True)


if __name__ == "__main__":
    main()
