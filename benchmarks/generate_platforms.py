#!/usr/bin/env python3
"""Writes six version 1 meshes that imitate public platforms, each with a small sibling. They are model-written."""

import argparse
import json
import math
import random
from functools import partial
from pathlib import Path
from typing import Any, Callable, Iterable

Step = dict[str, Any]
OPTIONAL = {"error": "degraded", "timeout": "degraded", "unavailable": "degraded"}
IGNORED = {"error": "ok", "timeout": "ok", "unavailable": "ok"}
TRANSPORT = ["timeout", "unavailable"]
ATTRIBUTES = {
    "platform": ["android", "ios", "web", "partner"],
    "region": ["us", "eu", "apac", "latam", "mea"],
    "account": ["standard", "premium", "new", "business"],
    "cache": ["warm", "cold"],
    "variant": ["control", "a", "b"],
    "consent": ["full", "limited"],
}


class Builder:
    """Builds a mesh bottom-up, so that each timeout follows from the callee's latency."""

    def __init__(self, seed: str, small: bool, scale: float) -> None:
        self.rng, self.small, self.scale = random.Random(seed), small, scale
        self.services: dict[str, Any] = {}
        self.latency_ms: dict[str, tuple[int, int]] = {}  # endpoint -> (fault-free, extra under one fault)
        self.counters: dict[str, Any] = {}

    def list_names(self, prefix: str, count: int, small_count: int = 2) -> list[str]:
        return [f"{prefix}-{index}" for index in range(small_count if self.small else count)]

    def draw(self, probability: float) -> bool:
        return self.rng.random() < probability

    def pick_skewed(self, pool: list[str], mean: float) -> list[str]:
        count = 1 + self.draw(0.3) if self.small else max(1, round(self.rng.uniform(0.5, 1.5) * mean * self.scale))
        ranked = sorted(range(len(pool)), key=lambda index: -math.pow(self.rng.random(), (index + 1) ** 0.8))
        return [pool[index] for index in ranked[:count]]

    def measure_step(self, step: Step) -> tuple[int, int]:
        if "increment" in step:
            return 1, 0
        if "parallel" in step:
            pairs = [self.measure_step(branch) for branch in step["parallel"]]
            nominal, extra = max(pair[0] for pair in pairs), max(pair[1] for pair in pairs)
        else:
            nominal, extra = self.latency_ms[step["call"]][0] + 2, step["timeout_ms"] + step.get("backoff_ms", 0)
        if "fallback" in step:
            extra += self.measure_step(step["fallback"])[0]
        if "deadline_ms" in step:
            nominal, extra = min(nominal, step["deadline_ms"]), min(extra, step["deadline_ms"])
        return nominal, extra

    def add_endpoint(self, service: str, steps: list[Step], replicas: int = 3, endpoint: str = "get") -> str:
        seen: set[str] = set()

        def assign_names(step: Step) -> None:
            if "call" in step:
                if step["call"] in seen:
                    step["name"] = f"{step['call']}-{len(seen)}"
                seen.add(step.get("name", step["call"]))
            for child in step.get("parallel", []) + ([step["fallback"]] if "fallback" in step else []):
                assign_names(child)

        for step in steps:
            assign_names(step)
        own_ms = self.rng.choice([1, 1, 2, 3, 5, 8])
        pairs = [self.measure_step(step) for step in steps]
        target = f"{service}.{endpoint}"
        self.latency_ms[target] = own_ms + sum(pair[0] for pair in pairs), max([0] + [pair[1] for pair in pairs])
        body: Step = {"latency_ms": own_ms, **({"steps": steps} if steps else {})}
        self.services.setdefault(service, {"replicas": replicas, "endpoints": {}})["endpoints"][endpoint] = body
        return target

    def add_leaves(self, prefix: str, count: int, small_count: int = 1, replicas: int = 3) -> list[str]:
        return [self.add_endpoint(name, [], replicas) for name in self.list_names(prefix, count, small_count)]

    def build_call(self, target: str, attempts: int = 1, covered_faults: int = 1, **keys: Any) -> Step:
        """The timeout covers the callee's recovery from covered_faults faults, rounded up to a round number."""
        nominal, extra = self.latency_ms[target]
        minimum_ms = max(20, 2 * (nominal + 2), nominal + 2 + covered_faults * extra)
        timeout_ms = next(
            base * 10**power
            for power in range(9)
            for base in (10, 15, 20, 25, 30, 40, 50, 75)
            if base * 10**power >= minimum_ms
        )
        return {"call": target, "timeout_ms": timeout_ms, **({"attempts": attempts} if attempts > 1 else {}), **keys}

    def build_hedged_call(self, target: str, attempts: int = 2, covered_faults: int = 1) -> Step:
        return self.build_call(
            target, attempts, covered_faults, hedge_delay_ms=math.ceil(1.5 * (self.latency_ms[target][0] + 2))
        )

    def build_quorum(self, target: str, attempts: int = 1) -> Step:
        return {
            "parallel": [self.build_call(target, attempts, replica=index, failover=False) for index in range(3)],
            "min_success": 2,
            "race": True,
        }

    def vary_step(self, step: Step, optional: float, conditional: float = 0.12) -> Step:
        if self.draw(optional):
            step["map"] = dict(OPTIONAL)
        if self.draw(conditional) and "when" not in step:
            attribute = self.rng.choice([name for name in ATTRIBUTES if name != "cache"])
            values = ATTRIBUTES[attribute]
            step["when"] = {"attribute": attribute, "in": self.rng.sample(values, self.rng.randint(1, len(values) - 1))}
        return step

    def group_steps(self, steps: list[Step], stage_count: int) -> list[Step]:
        stages = [steps[index::stage_count] for index in range(stage_count)]
        return [stage[0] if len(stage) == 1 else {"parallel": stage} for stage in stages if stage]

    def add_write(self, service: str, counter: str, idempotent: bool) -> str:
        self.counters[counter] = {"min": 1, "max": 1}
        guard = {"when": {"counter": counter, "below": 1}} if idempotent else {}
        return self.add_endpoint(service, [{"increment": counter, **guard}], endpoint="write")

    def cover_pool(self, names: list[str], pool: list[str], mean: float) -> dict[str, list[str]]:
        """Selects skewed dependencies for each name, and gives each pool member at least one caller."""
        selected = {name: self.pick_skewed(pool, mean) for name in names}
        for target in pool:
            if not any(target in targets for targets in selected.values()):
                selected[self.rng.choice(names)].append(target)
        return selected


def build_uber_domains(builder: Builder) -> list[Step]:
    """Hardened. Domains behind gateways in three layers; retry budget per gateway, hedged storage, plug-ins."""
    lower: list[str] = []
    for layer, domain_count in (("infra", 9), ("business", 7), ("product", 6)):
        if builder.small and layer == "business":
            continue
        gateways = []
        domains = builder.list_names(layer, domain_count)
        dependencies = builder.cover_pool(domains, lower, 3.2) if lower else {}
        for domain in domains:
            stores = builder.add_leaves(f"{domain}-docstore", 2, replicas=4)
            cache = builder.add_leaves(f"{domain}-redis", 1)[0]
            members: list[str] = []
            for name in builder.list_names(f"{domain}-svc", builder.rng.randint(3, 5)):
                read = builder.build_hedged_call(stores[len(members) % len(stores)], 3)
                lookup = (
                    [builder.build_call(cache, fallback=builder.build_hedged_call(stores[0], 3))]
                    if len(members) == 2 or builder.draw(0.5)
                    else []
                )
                members.append(builder.add_endpoint(name, lookup + [read], 4))
            budget = {"counter": f"{domain}-retries", "limit": 10}
            steps = [
                builder.vary_step(builder.build_call(target, 3, 2, retry_on=TRANSPORT, retry_budget=budget), 0.3)
                for target in members + dependencies.get(domain, [])
            ]
            gateways.append(builder.add_endpoint(f"{domain}-gateway", builder.group_steps(steps, 2), 4))
        lower = gateways
    steps = [builder.vary_step(builder.build_call(target, 3, 2, retry_on=TRANSPORT), 0.4, 0) for target in lower]
    return builder.group_steps(steps, 2) + [builder.build_call(builder.add_write("trip-store", "trips", True), 4)]


def build_aws_cells(builder: Builder) -> list[Step]:
    """Hardened. SDK retries with a token bucket per client, request signing, routers over quorum storage, cells."""
    signer = builder.add_leaves("auth-runtime", 1, replicas=6)[0]
    tables = []
    for name in builder.list_names("table", 34):
        nodes = builder.add_endpoint(f"{name}-storage", [])
        read = builder.build_quorum(nodes, 2) if builder.small or builder.draw(0.35) else builder.build_call(nodes, 3)
        tables.append(builder.add_endpoint(f"{name}-router", [read], 4))

    def build_sdk_call(caller: str, target: str) -> Step:
        return builder.build_call(target, 3, 2, backoff_ms=25, retry_budget={"counter": f"{caller}-tokens", "limit": 5})

    pool = tables
    for tier, count, mean in (("core", 58, 2), ("feature", 36, 2.6)):
        if builder.small and tier == "feature":
            continue
        pool = [
            builder.add_endpoint(
                name,
                ([build_sdk_call(name, signer)] if builder.draw(0.5) else [])
                + builder.group_steps(
                    [builder.vary_step(build_sdk_call(name, target), 0.2) for target in targets],
                    builder.rng.randint(1, 2),
                ),
                4,
            )
            for name, targets in builder.cover_pool(builder.list_names(tier, count, 2), pool, mean).items()
        ]
    widgets = []
    for name, targets in builder.cover_pool(builder.list_names("widget", 8), pool, 5).items():
        cells = [
            builder.add_endpoint(
                f"{name}-cell-{cell}", builder.group_steps([build_sdk_call(f"{name}-{cell}", t) for t in targets], 1)
            )
            for cell in "ab"
        ]
        widgets.append(
            builder.vary_step(builder.build_call(cells[0], 2, fallback=builder.build_call(cells[1], 2)), 0.5, 0)
        )
    return [
        build_sdk_call("edge", signer),
        *builder.group_steps(widgets, 1),
        build_sdk_call("edge", builder.add_write("orders", "orders", True)),
    ]


def build_follower_read(builder: Builder, follower: str, leader: str) -> Step:
    return builder.build_call(follower, 2, fallback=builder.build_call(leader))


def build_pool_read(builder: Builder, pool: str, gutter: str) -> Step:
    breaker = {"counter": f"{pool[:-4]}-tko", "threshold": 3}
    return builder.build_call(pool, circuit_breaker=breaker, fallback=builder.build_call(gutter, 2))


def build_meta_tao(builder: Builder) -> list[Step]:
    """Partly hardened. Rounds of batched fetches; follower and leader caches, gutter pool, a breaker per cache pool."""
    gutter = builder.add_leaves("gutter", 1)[0]
    cold = {"attribute": "cache", "in": ["cold"]}
    reads: dict[str, Callable[[], Step]] = {}
    for name in builder.list_names("graph", 18):
        database = builder.add_endpoint(f"{name}-mysql", [], 2)
        leader = builder.add_endpoint(f"{name}-leader", [builder.build_call(database, 2)], 2)
        follower = builder.add_endpoint(
            f"{name}-follower", [builder.build_call(leader, 2, when=dict(cold))] if builder.draw(0.4) else [], 4
        )
        reads[follower] = partial(build_follower_read, builder, follower, leader)
    for pool in builder.add_leaves("memcache", 14, replicas=4):
        reads[pool] = partial(build_pool_read, builder, pool, gutter)
    backends = [
        builder.add_endpoint(
            name, builder.group_steps([builder.vary_step(reads[t](), 0.35) for t in targets], builder.rng.randint(1, 3))
        )
        for name, targets in builder.cover_pool(builder.list_names("thrift", 82, 2), list(reads), 5).items()
    ]
    resolvers = [
        builder.add_endpoint(
            name,
            builder.group_steps(
                [
                    builder.vary_step(builder.build_call(t, builder.rng.choice([1, 2, 2]), retry_on=TRANSPORT), 0.7)
                    for t in targets
                ],
                2,
            ),
        )
        for name, targets in builder.cover_pool(builder.list_names("resolver", 28), backends, 10).items()
    ]
    return builder.group_steps([builder.vary_step(builder.build_call(target, 2), 0.8, 0.1) for target in resolvers], 3)


def build_linkedin_parseq(builder: Builder) -> list[Step]:
    """Partly hardened. Task graphs with deadlines, backup requests, a degrader per downstream, storage routers."""
    stores = []
    for name in builder.list_names("venice", 14) + builder.list_names("espresso", 16):
        node = builder.add_endpoint(f"{name}-node", [])
        read = (
            builder.build_hedged_call(node)
            if name.startswith("venice")
            else builder.build_call(node, 2, retry_on=TRANSPORT)
        )
        stores.append(builder.add_endpoint(f"{name}-router", [read]))
    caches = builder.add_leaves("couchbase", 10)

    def build_task(caller: str, target: str, optional: float) -> Step:
        if builder.draw(0.2):
            step = builder.build_hedged_call(target)
        else:
            step = builder.build_call(
                target, 2, retry_on=TRANSPORT, circuit_breaker={"counter": f"{caller}-{target[:-4]}", "threshold": 2}
            )
        if "map" in builder.vary_step(step, optional) and builder.draw(0.5):
            step["deadline_ms"] = step["timeout_ms"]
        return step

    data = []
    for name, targets in builder.cover_pool(builder.list_names("data", 56), stores, 1.7).items():
        steps = [build_task(name, target, 0.15) for target in targets]
        if builder.draw(0.45):
            steps = [builder.build_call(builder.rng.choice(caches), map=dict(IGNORED))] + steps
        data.append(builder.add_endpoint(name, steps))
    pool = data
    for tier, count, mean in (("midtier", 40, 3), ("voyager", 12, 7)):
        if builder.small and tier == "voyager":
            continue
        pool = [
            builder.add_endpoint(
                name, builder.group_steps([build_task(name, t, 0.5) for t in targets], builder.rng.randint(1, 3))
            )
            for name, targets in builder.cover_pool(builder.list_names(tier, count), pool, mean).items()
        ]
    tracking = builder.build_call(builder.add_leaves("kafka-rest", 1)[0], 3, deadline_ms=0, map=dict(IGNORED))
    return builder.group_steps([build_task("frontend", target, 0.6) for target in pool], 2) + [tracking]


def build_monzo_ledger(builder: Builder) -> list[Step]:
    """Not hardened. Mostly sequential calls, one proxy retry, quorum reads, locks and a ledger write."""
    clusters = builder.add_leaves("cassandra", 6)
    locks = builder.add_leaves("etcd", 1)[0]
    queue = builder.add_leaves("nsq", 1, replicas=2)[0]
    pool = [
        builder.add_endpoint(name, [builder.build_quorum(builder.pick_skewed(clusters, 1)[0])])
        for name in builder.list_names("entity", 88, 2)
    ]
    for tier, count, mean in (("logic", 56, 2.2), ("decision", 20, 3.5), ("processor", 6, 3.5)):
        if builder.small and tier != "logic":
            continue
        next_pool = []
        for name, targets in builder.cover_pool(builder.list_names(tier, count, 2), pool, mean).items():
            budget = {"counter": f"{name}-budget", "limit": 3}
            steps = [
                builder.vary_step(
                    builder.build_call(t, 2, 0, retry_on=TRANSPORT, retry_budget=budget)
                    if builder.draw(0.7)
                    else builder.build_call(t, 1, 0),
                    0.12,
                )
                for t in targets
            ]
            steps = builder.group_steps(steps, len(steps) if builder.draw(0.6) else 1)
            if builder.draw(0.1):
                steps.insert(0, builder.build_call(locks, 2))
            if builder.draw(0.15):
                steps.append(builder.build_call(queue, map=dict(IGNORED)))
            next_pool.append(builder.add_endpoint(name, steps, builder.rng.choice([2, 3])))
        pool = next_pool
    return [
        builder.build_call(locks, 2),
        *builder.group_steps([builder.build_call(t, 2, 0) for t in pool], 3),
        builder.build_call(builder.add_write("ledger", "postings", False), 2, retry_on=TRANSPORT),
        builder.build_call(queue),
    ]


def build_wikimedia_render(builder: Builder) -> list[Step]:
    """Not hardened. Services call back into one shared API; one proxy retry, look-aside caches, old defaults."""
    databases, caches = builder.add_leaves("mariadb", 16, replicas=3), builder.add_leaves("memcached", 8, replicas=2)
    sessions = builder.add_endpoint("sessionstore", [builder.build_quorum(builder.add_leaves("cassandra", 1)[0])])
    modules: list[str] = []
    for name, targets in builder.cover_pool(builder.list_names("module", 24, 2), databases, 1.5).items():
        steps = [builder.build_call(sessions, 1, 0)] if builder.draw(0.15) or (builder.small and not modules) else []
        for target in targets:
            query = builder.build_call(target, builder.rng.choice([1, 2]), retry_on=["unavailable"])
            steps.append(builder.build_call(builder.rng.choice(caches), fallback=query) if builder.draw(0.6) else query)
        modules.append(builder.add_endpoint("action-api", steps, 8, name))
    leaves = builder.add_leaves("backend", 52, replicas=2)

    def build_proxy_call(target: str, optional: float) -> Step:
        keys = {"retry_on": ["error", "unavailable"], "failover": builder.draw(0.8)} if builder.draw(0.65) else {}
        return builder.vary_step(builder.build_call(target, 2 if keys else 1, 0, **keys), optional)

    pool = modules + leaves
    for tier, count, mean in (("extension", 66, 3), ("content", 26, 4), ("feed", 8, 4)):
        if builder.small and tier != "extension":
            continue
        pool = [
            builder.add_endpoint(
                name, builder.group_steps([build_proxy_call(t, 0.25) for t in targets], builder.rng.randint(1, 4)), 2
            )
            for name, targets in builder.cover_pool(builder.list_names(tier, count, 2), pool, mean).items()
        ]
    return builder.group_steps([build_proxy_call(target, 0.3) for target in pool], 2)


ARCHITECTURES = {
    "uber-domains": build_uber_domains,
    "aws-cells": build_aws_cells,
    "meta-tao": build_meta_tao,
    "linkedin-parseq": build_linkedin_parseq,
    "monzo-ledger": build_monzo_ledger,
    "wikimedia-render": build_wikimedia_render,
}


def count_attempts(services: dict[str, Any], step: Step, request: dict[str, str]) -> int:
    condition = step.get("when", {})
    if "attribute" in condition and request[condition["attribute"]] not in condition["in"]:
        return 0
    if "call" not in step:
        return sum(count_attempts(services, branch, request) for branch in step.get("parallel", []))
    service, endpoint = step["call"].split(".")
    return 1 + sum(
        count_attempts(services, child, request) for child in services[service]["endpoints"][endpoint].get("steps", [])
    )


def generate_mesh(name: str, seed: int, small: bool) -> dict[str, Any]:
    rng = random.Random(f"{name}:{seed}:requests")
    requests = [
        {
            key: rng.choices(values, [1 / (rank + 1) ** 1.6 for rank in range(len(values))])[0]
            for key, values in ATTRIBUTES.items()
        }
        for _ in range(4 if small else 2000)
    ]
    candidates = []
    for percent in range(40, 260, 4):
        builder = Builder(f"{name}:{seed}:{percent}", small, percent / 100)
        entry = builder.build_call(
            builder.add_endpoint("edge", ARCHITECTURES[name](builder), 4),
            1 if name.startswith("wiki") else 3,
            2,
            retry_on=TRANSPORT,
        )
        point_count = 2 * count_attempts(builder.services, entry, requests[0]) + 2 * len(builder.services)
        mesh = {
            "version": 1,
            "entry": entry,
            **({"expect": {"counters": builder.counters}} if builder.counters else {}),
            "services": builder.services,
            "requests": requests,
        }
        candidates.append((abs(point_count - (90 if small else 5000)), percent, mesh))
    return min(candidates)[2]


def write_meshes(description: str, names: Iterable[str], generate: Callable[[str, int, bool], dict[str, Any]]) -> None:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    for architecture in names:
        for is_small in (False, True):
            path = arguments.output_directory / f"{architecture}{'-small' * is_small}.yaml"
            path.write_text(json.dumps(generate(architecture, arguments.seed, is_small), indent=1) + "\n")


if __name__ == "__main__":
    write_meshes(__doc__, ARCHITECTURES, generate_mesh)
