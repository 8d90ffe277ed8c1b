"""A target whose fallback is the last known price, in a module variable. Its start spends the budget for repeats."""

import sys
import time

from ldfi_target import Experiment, Span, compute_effects, serve_experiments

last_prices: dict[str, int] = {}


def run_attempt(experiment: Experiment, attempt: Span) -> None:
    effects = compute_effects(experiment.faults, attempt, attempt.name)
    if not effects.drops_request and not effects.injected_result:
        attempt.add_child("internal", "handler", 0)
    is_lost = effects.drops_request or effects.drops_response
    attempt.result = "timeout" if is_lost else effects.injected_result or "ok"


def run_experiment(experiment: Experiment) -> Span:
    if sys.argv[1] == "cleared":
        last_prices.clear()
    root = Span("internal", "run", 0)
    # The faults of this optional call come first, and pass in a new process too.
    banner = root.add_child("rpc", "banner@1", 0, instance="banner.0")
    run_attempt(experiment, banner)
    attempt = root.add_child("rpc", "price@1", 0, instance="price.0")
    run_attempt(experiment, attempt)
    if attempt.result == "ok":
        last_prices["book"] = 10
    return root.set_result("pass" if last_prices else "no price", 0)


time.sleep(8)
serve_experiments(run_experiment)
