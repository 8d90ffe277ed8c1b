"""Targets whose handlers have state, deadlines and final checks: ordinary_code.py CASE.

A case that ends in `-declared` keeps its state in counters, and declares its promises.
"""

import sys
from collections.abc import Callable
from functools import partial

from ldfi_plain import Context, FinalCounts, Promises, serve_handlers  # type: ignore[import]

FAILURES = ("timeout", "unavailable")
CHANNELS = ("email", "sms", "push")
IS_DECLARED = sys.argv[1].endswith("-declared")


def call_service(context: Context, service: str, timeout_ms: int, attempt_count: int = 1, **message: object) -> str:
    name = str(message.pop("name", service))
    result = "unavailable"
    for replica in range(attempt_count):
        result = context.call_instance(name, f"{service}.{replica}", timeout_ms, **message)
        if result not in FAILURES:
            break
    return result


def add_one(context: Context, name: str, key: str) -> None:
    if IS_DECLARED:
        context.add_to_counter(name, key)
    else:
        context.state[key] += 1


def has_reached(context: Context, name: str, key: str, at_least: int) -> bool:
    return bool(context.test_counter(name, key, at_least) if IS_DECLARED else context.state[key] >= at_least)


def run_order(context: Context) -> str:
    """The customer must be notified on at least one of three channels."""
    for channel in CHANNELS:
        call_service(context, channel, 200)
    is_missing = not IS_DECLARED and context.mode == "whole-run" and context.state["notifications"] == 0
    return "not notified" if is_missing else "pass"


def check_order(counts: FinalCounts) -> str:
    return "pass" if counts.has_at_least("notifications", 1) else "not notified"


def serve_channel(channel: str, context: Context) -> str:
    call_service(context, "template", 30, channel=channel)
    call_service(context, "preferences", 30, channel=channel)
    add_one(context, "notify", "notifications")
    return "ok"


def run_cart(context: Context) -> str:
    return "no total" if call_service(context, "cart", 5000) == "error" else "pass"


def serve_cart(context: Context) -> str:
    """Prices 12 items on three replicas, behind a breaker that opens after 20 failures."""
    for item in range(12):
        for replica in range(3):
            if has_reached(context, f"breaker-{item}", "price-failures", 20):
                return "error"
            if context.call_instance(f"price-{item}", f"price.{replica}", 30, item=item) not in FAILURES:
                break
            add_one(context, f"failure-{item}", "price-failures")
    return "ok"


def run_quote(context: Context) -> str:
    call_service(context, "rates", 300, name="preview", strict=False)
    return "wrong rate" if call_service(context, "rates", 300, name="quote", strict=True) == "1.00" else "pass"


def serve_rates(context: Context) -> str:
    """Caches the default of its fallback, which a later strict read trusts."""
    if has_reached(context, "has-default", "default-rate", 1):
        return "1.00"
    if not has_reached(context, "has-rate", "bank-rate", 1):
        if call_service(context, "bank", 50, 2) == "ok":
            add_one(context, "store-rate", "bank-rate")
        elif context.message["strict"]:
            return "no-rate"
        else:
            add_one(context, "store-default", "default-rate")
            return "1.00"
    return "1.08"


def run_search(context: Context) -> str:
    return "search failed" if call_service(context, "search", 600, budget_ms=500) == "error" else "pass"


def serve_search(context: Context) -> str:
    """Passes its remaining budget on."""
    deadline_ms = context.time_ms + context.message["budget_ms"]
    for shard in ("books", "music"):
        remaining_ms = deadline_ms - context.time_ms
        if remaining_ms <= 0:
            return "degraded"
        call_service(context, shard, min(200, remaining_ms), budget_ms=remaining_ms)
    return "ok"


def serve_leaf(_context: Context) -> str:
    return "ok"


CASES = {
    "any-channel": (run_order, Promises(["notifications"], check_order, ["notifications"])),
    "breaker": (run_cart, Promises(["price-failures"])),
    "cache": (run_quote, Promises(["default-rate", "bank-rate"])),
    "deadline": (run_search, Promises()),
    "unlisted-counter": (run_cart, Promises()),
}
client, promises = CASES[sys.argv[1].removesuffix("-declared")]
handlers: dict[str, Callable[[Context], str]] = {"client": client, "cart": serve_cart}
handlers |= {"rates": serve_rates, "search": serve_search}
handlers |= {channel: partial(serve_channel, channel) for channel in CHANNELS}
handlers |= dict.fromkeys(("template", "preferences", "price", "bank", "books", "music"), serve_leaf)
serve_handlers(handlers, promises=promises if IS_DECLARED else None)
