#!/usr/bin/env python3
"""Writes six meshes that imitate systems of different industries, each with a small sibling. They are model-written."""

import random
from typing import Any

from generate_platforms import ATTRIBUTES, IGNORED, OPTIONAL, TRANSPORT, Builder, Step, count_attempts, write_meshes

FLAG_ROLLOUTS = {
    f"flag-{index}": share for index, share in enumerate([0.99, 0.95, 0.9, 0.9, 0.75, 0.5, 0.5, 0.25, 0.1, 0.05, 0.01])
}
ZONED_ARCHITECTURES = ("card-authorization", "saas-federation")


def gate_step(builder: Builder, step: Step, optional: float, flagged: float = 0.1) -> Step:
    """Puts step behind a feature flag with probability flagged, and makes it optional with probability optional."""
    if builder.draw(flagged):
        step["when"] = {"attribute": builder.rng.choice(list(FLAG_ROLLOUTS)), "in": ["on"]}
    return builder.vary_step(step, optional, 0.08)


def limit_step(builder: Builder, step: Step, latency_factor: int) -> Step:
    """Sets the deadline of step to latency_factor times its fault-free latency, rounded up to 10 ms."""
    return {**step, "deadline_ms": (latency_factor * builder.measure_step(step)[0] // 10 + 1) * 10}


def detach_step(step: Step) -> Step:
    return {**step, "deadline_ms": 0, "map": dict(IGNORED)}


def build_budget(caller: str, limit: int) -> Step:
    return {"counter": f"{caller}-retries", "limit": limit}


def build_breaker(caller: str, target: str, threshold: int) -> Step:
    return {"counter": f"{caller}-{target.split('.')[0]}-failures", "threshold": threshold}


def build_ad_exchange(builder: Builder) -> list[Step]:
    """Hardened. An auction per ad slot among bidders under a deadline; hedged feature reads, house ads as fallback."""
    stores = builder.add_leaves("profile-store", 14, replicas=6)
    indexes = builder.add_leaves("campaign-index", 16, replicas=4)
    spend_stores = builder.add_leaves("spend-store", 4)
    heuristic, house_ads = (builder.add_endpoint(name, [], 4) for name in ("heuristic-model", "house-ads"))

    def add_reader(name: str, targets: list[str]) -> str:
        return builder.add_endpoint(name, builder.group_steps([builder.build_hedged_call(t) for t in targets], 1), 4)

    features, enrichers = (
        [add_reader(*item) for item in builder.cover_pool(builder.list_names(prefix, count, 1), stores, 2).items()]
        for prefix, count in (("feature", 32), ("enricher", 14))
    )
    models = []
    for name, targets in builder.cover_pool(builder.list_names("model", 20, 1), features, 5).items():
        reads = [gate_step(builder, limit_step(builder, builder.build_call(target), 3), 0.85) for target in targets]
        models.append(builder.add_endpoint(name, builder.group_steps(reads, 1), 6))
    pacers = [
        builder.add_endpoint(name, [builder.build_call(target, 2, retry_budget=build_budget(name, 5))])
        for name in builder.list_names("pacing", 10, 1)
        for target in builder.pick_skewed(spend_stores, 0)[:1]
    ]
    bidders = []
    bidder_names = builder.list_names("bidder", 56)
    index_of, model_of, pacer_of = (builder.cover_pool(bidder_names, pool, 0) for pool in (indexes, models, pacers))
    for name in bidder_names:
        steps = [builder.build_call(t, 2, retry_budget=build_budget(name, 3)) for t in index_of[name]]
        for target in model_of[name]:
            call = builder.build_call(target, circuit_breaker=build_breaker(name, target, 5))
            steps.append({**limit_step(builder, call, 3), "fallback": builder.build_call(heuristic, 2)})
        steps += [builder.build_call(target, map=dict(OPTIONAL)) for target in pacer_of[name]]
        bidders.append(builder.add_endpoint(name, steps, 4))
    auctions = []
    for name, targets in builder.cover_pool(builder.list_names("auction", 7, 1), bidders, 16).items():
        bids = [gate_step(builder, limit_step(builder, builder.build_call(target), 4), 0) for target in targets]
        auction = {"parallel": bids, "min_success": 1, "fallback": builder.build_call(house_ads, 3)}
        auctions.append(builder.add_endpoint(name, [auction], 6))
    enrichment = [gate_step(builder, limit_step(builder, builder.build_call(target), 3), 1) for target in enrichers]
    slots = [builder.build_call(target, 2, fallback=builder.build_call(house_ads, 2)) for target in auctions]
    return [
        *builder.group_steps(enrichment, 2),
        {"parallel": slots},
        builder.build_call(builder.add_write("impression-ledger", "impressions", True), 4),
        *(detach_step(builder.build_call(target, 3)) for target in builder.add_leaves("event-log", 3)),
    ]


def build_card_authorization(builder: Builder) -> list[Step]:
    """Hardened, in three zones. Risk rules over quorum reads, shadow models, stand-in processing, one balance hold."""

    def build_retry(caller: str, target: str, attempts: int = 3) -> Step:
        budget = build_budget(caller, 10)
        return builder.build_call(target, attempts, backoff_ms=5, backoff_multiplier=2, retry_budget=budget)

    stores = builder.add_leaves("velocity-store", 18)
    references = builder.add_leaves("reference-list", 22)
    aggregates = [
        builder.add_endpoint(name, builder.group_steps([builder.build_quorum(target) for target in targets], 1))
        for name, targets in builder.cover_pool(builder.list_names("aggregate", 48, 1), stores, 1.3).items()
    ]
    rule_sets = []
    for name, targets in builder.cover_pool(builder.list_names("rules", 50, 1), aggregates + references, 5).items():
        reads = [gate_step(builder, build_retry(name, target, 2), 0.5) for target in targets]
        rule_sets.append(builder.add_endpoint(name, builder.group_steps(reads, builder.rng.randint(1, 2))))
    static_limits = builder.add_endpoint("static-limits", [])
    scores: list[Step] = []
    for name, targets in builder.cover_pool(builder.list_names("risk", 12, 1), rule_sets, 9).items():
        calls = [builder.build_call(t, 2, circuit_breaker=build_breaker(name, t, 5)) for t in targets]
        join = {"parallel": [gate_step(builder, call, 0) for call in calls], "min_success": (2 * len(calls) + 2) // 3}
        score = builder.build_call(builder.add_endpoint(name, [join], 6))
        if len(scores) % 4 == 3:
            scores.append(gate_step(builder, detach_step(score), 0, 0.5))
        else:
            fallback = builder.build_call(static_limits, 3, map={"ok": "degraded"})
            scores.append({**limit_step(builder, score, 4), "fallback": fallback})
    security_module = builder.add_endpoint("security-module", [], 6)
    vault = builder.add_endpoint("token-vault", [builder.build_quorum(builder.add_endpoint("vault-store", []), 2)])
    checks = [
        builder.add_endpoint(name, [builder.build_hedged_call(security_module, 3), build_retry(name, vault)])
        for name in builder.list_names("card-check", 9, 0)
    ]
    issuer, stand_in = builder.add_endpoint("issuer-link", []), builder.add_endpoint("stand-in", [])
    approval = builder.build_call(issuer, 2, circuit_breaker=build_breaker("edge", issuer, 5))
    return [
        builder.build_hedged_call(security_module, 3),
        build_retry("edge", vault),
        *builder.group_steps([gate_step(builder, build_retry("edge", target), 0) for target in checks], 3),
        {"parallel": scores},
        {**approval, "fallback": build_retry("edge", stand_in)},
        build_retry("edge", builder.add_write("balance", "holds", True), 4),
        *(detach_step(build_retry("outbox", target)) for target in builder.add_leaves("subscriber", 12)),
    ]


def build_travel_search(builder: Builder) -> list[Step]:
    """Partly hardened. Supplier adapters with breakers and cached fares, partial results, repeated pricing calls."""

    def build_client_call(target: str) -> Step:
        return builder.build_call(target, builder.rng.choice([1, 2, 2, 3]), retry_on=TRANSPORT, backoff_ms=10)

    databases = builder.add_leaves("content-db", 12, replicas=2)
    references = [
        builder.add_endpoint(name, [build_client_call(target) for target in targets], 2)
        for name, targets in builder.cover_pool(builder.list_names("reference", 24, 1), databases, 1).items()
    ]
    live_rates, daily_rates = builder.add_endpoint("live-rates", [], 2), builder.add_endpoint("daily-rates", [], 2)
    stale_rates = builder.build_call(daily_rates, map={"ok": "degraded"})
    currency = builder.add_endpoint("currency", [builder.build_call(live_rates, 2, fallback=stale_rates)])
    pricers = []
    for name, targets in builder.cover_pool(builder.list_names("pricing", 16, 1), references, 2.5).items():
        steps = [gate_step(builder, build_client_call(target), 0.3) for target in targets]
        pricers.append(builder.add_endpoint(name, [*builder.group_steps(steps, 2), build_client_call(currency)]))
    fare_caches = builder.add_leaves("fare-cache", 5)
    sessions = builder.add_endpoint("supplier-sessions", [])
    adapters = []
    for name, targets in builder.cover_pool(builder.list_names("adapter", 48), pricers, 1.5).items():
        supplier = builder.add_endpoint(name.replace("adapter", "supplier"), [], 1)
        cached_fares = builder.build_call(builder.rng.choice(fare_caches), map={"ok": "degraded"})
        query = builder.build_call(supplier, 2, circuit_breaker=build_breaker(name, supplier, 3))
        steps = [build_client_call(sessions)] if builder.draw(0.4) else []
        steps.append({**query, "fallback": cached_fares} if builder.draw(0.7) else query)
        adapters.append(builder.add_endpoint(name, steps + [build_client_call(target) for target in targets], 2))
    searches: list[Step] = []
    for name, targets in builder.cover_pool(builder.list_names("vertical", 10, 1), adapters, 11).items():
        offers = [gate_step(builder, limit_step(builder, builder.build_call(target), 5), 0) for target in targets]
        steps = [{"parallel": offers, "min_success": (len(offers) + 1) // 2}]
        steps += [gate_step(builder, build_client_call(target), 0.6) for target in builder.pick_skewed(references, 3)]
        search = builder.build_call(builder.add_endpoint(name, steps), 2, retry_budget=build_budget("edge", 3))
        searches.append(search if len(searches) < 2 else gate_step(builder, search, 0.8, 0.2))
    panels = [
        builder.add_endpoint(name, [gate_step(builder, build_client_call(target), 0.3) for target in targets], 2)
        for name, targets in builder.cover_pool(builder.list_names("panel", 12, 1), references + pricers, 3).items()
    ]
    decorations = [gate_step(builder, builder.build_call(target), 0.85, 0.3) for target in panels]
    return [build_client_call(references[0]), {"parallel": searches}, *builder.group_steps(decorations, 2)]


def build_saas_federation(builder: Builder) -> list[Step]:
    """Partly hardened, in three zones. A GraphQL query plan; permission checks, read replicas, flagged migrations."""

    def build_mesh_call(caller: str, target: str) -> Step:
        return builder.build_call(target, 3, retry_on=TRANSPORT, retry_budget=build_budget(caller, 5))

    tuples = builder.add_endpoint("relation-store", [], 6)
    groups = [] if builder.small else [builder.add_endpoint("groups", [builder.build_hedged_call(tuples)])]
    lookups = [builder.build_hedged_call(tuples), *(build_mesh_call("permissions", target) for target in groups)]
    permissions = builder.add_endpoint("permissions", builder.group_steps(lookups, 1), 6)
    flags = builder.add_endpoint("flag-evaluator", [])
    readers, primaries = builder.add_leaves("read-replica", 20, replicas=2), builder.add_leaves("primary", 20, 1, 1)
    entities = []
    for index, name in enumerate(builder.list_names("entity", 56)):
        steps = [builder.build_call(flags, map=dict(IGNORED))] if builder.draw(0.4) else []
        steps += [build_mesh_call(name, permissions)] if builder.draw(0.6) else []
        reader, primary = readers[index % len(readers)], primaries[index % len(primaries)]
        for _ in range(1 if builder.small else builder.rng.randint(1, 3)):
            read = builder.build_call(reader, 2, backoff_ms=10, backoff_multiplier=2)
            steps.append({**read, "fallback": builder.build_call(primary)} if index % 5 < 4 else read)
        entities.append(builder.add_endpoint(name, steps))
    domains = []
    for name, targets in builder.cover_pool(builder.list_names("domain", 44, 1), entities, 3).items():
        steps = [gate_step(builder, build_mesh_call(name, target), 0.3) for target in targets]
        if builder.draw(0.25):
            flag, (old, new) = builder.rng.choice(list(FLAG_ROLLOUTS)), builder.rng.sample(entities, 2)
            migrated = {**build_mesh_call(name, new), "fallback": build_mesh_call(name, old)}
            steps.append({**migrated, "when": {"attribute": flag, "in": ["on"]}})
            steps.append({**build_mesh_call(name, old), "when": {"attribute": flag, "in": ["off"]}})
        domains.append(builder.add_endpoint(name, builder.group_steps(steps, builder.rng.randint(1, 2))))
    fetches: list[Step] = []
    for name, targets in builder.cover_pool(builder.list_names("subgraph", 34, 1), domains, 3).items():
        fields = [gate_step(builder, build_mesh_call(name, target), 0.6) for target in targets]
        subgraph = builder.add_endpoint(name, builder.group_steps(fields, 1))
        fetch = builder.build_call(subgraph, 2, circuit_breaker=build_breaker("edge", subgraph, 5))
        fetches.append(fetch if len(fetches) < 4 else gate_step(builder, fetch, 0.9, 0.2))
    return [build_mesh_call("edge", permissions), *builder.group_steps(fetches, 4)]


def build_hospital_portal(builder: Builder) -> list[Step]:
    """Never hardened. Every query crosses one service bus, with its patient index, consent and audit; long timeouts."""

    def build_soap_call(target: str, timeout_ms: int) -> Step:
        retry = {"attempts": 2, "backoff_ms": 1000} if builder.draw(0.2) else {}
        return {"call": target, "timeout_ms": timeout_ms, **retry}

    def add_system(name: str, database: str) -> str:
        queries = [build_soap_call(database, 30000) for _ in range(1 if builder.small else builder.rng.randint(1, 3))]
        return builder.add_endpoint(name, queries, builder.rng.choice([1, 1, 2]))

    databases = builder.add_leaves("database", 30, replicas=1)
    patient_index, consent = add_system("patient-index", databases[0]), add_system("consent", databases[-1])
    directory, audit = builder.add_endpoint("directory", [], 2), builder.add_endpoint("audit", [], 1)
    proxies = []
    for index, name in enumerate(builder.list_names("department", 70)):
        mediators = [target for target in (directory, patient_index, consent) if builder.draw(0.55)]
        steps = [build_soap_call(t, 30000) for t in (*mediators, add_system(name, databases[index % len(databases)]))]
        steps.append({**build_soap_call(audit, 30000), **({"map": dict(IGNORED)} if builder.draw(0.6) else {})})
        proxies.append(builder.add_endpoint("service-bus", steps, 2, name))
    composites = [
        builder.add_endpoint(name, [gate_step(builder, build_soap_call(t, 60000), 0.2, 0.03) for t in targets], 2)
        for name, targets in builder.cover_pool(builder.list_names("composite", 48, 1), proxies, 3.5).items()
    ]
    portlets = []
    for name, targets in builder.cover_pool(builder.list_names("portlet", 26), composites, 2.5).items():
        steps = [gate_step(builder, build_soap_call(target, 60000), 0.15, 0.03) for target in targets]
        portlet = builder.add_endpoint(name, builder.group_steps(steps, 2), 2)
        portlets.append(gate_step(builder, build_soap_call(portlet, 60000), 0.6))
    return [build_soap_call(directory, 30000), build_soap_call(patient_index, 30000), *builder.group_steps(portlets, 2)]


def build_game_login(builder: Builder) -> list[Step]:
    """Never hardened. Actors with sticky retries behind a directory, a call per friend, a non-idempotent reward."""

    def build_actor_call(target: str) -> Step:
        attempts = builder.rng.choice([1, 1, 2, 3])
        retry = {"attempts": attempts, "backoff_ms": 200, "failover": builder.draw(0.4)} if attempts > 1 else {}
        return {"call": target, "timeout_ms": builder.rng.choice([2000, 5000, 5000, 30000]), **retry}

    directory = builder.add_endpoint("actor-directory", [])
    stores = builder.add_leaves("state-table", 20, replicas=2) + builder.add_leaves("title-config", 10, 0, 1)
    actors = []
    for name, targets in builder.cover_pool(builder.list_names("actor", 64), stores, 1.6).items():
        activation = {**build_actor_call(directory), "when": {"attribute": "cache", "in": ["cold"]}}
        actors.append(builder.add_endpoint(name, [activation, *(build_actor_call(t) for t in targets)], 2))
    managers = []
    for name, targets in builder.cover_pool(builder.list_names("manager", 46, 1), actors, 4).items():
        steps = [gate_step(builder, build_actor_call(target), 0.2) for target in targets]
        managers.append(builder.add_endpoint(name, builder.group_steps(steps, builder.rng.randint(1, 4)), 2))
    presence = builder.add_endpoint("presence", [build_actor_call(target) for target in actors[:2]])
    friend_call = {**build_actor_call(presence), "map": dict(OPTIONAL)}
    friend_calls = [dict(friend_call) for _ in range(1 if builder.small else 30)]
    friends = builder.add_endpoint("friends", [{"parallel": friend_calls}])
    screens = []
    for name, targets in builder.cover_pool(builder.list_names("screen", 28, 1), managers, 4).items():
        steps = [gate_step(builder, build_actor_call(target), 0.25) for target in targets]
        screen = builder.add_endpoint(name, builder.group_steps(steps, 2), 2)
        screens.append(gate_step(builder, build_actor_call(screen), 0.4, 0.2))
    regions = [{"call": target, "timeout_ms": 1000} for target in builder.add_leaves("game-region", 6, 2, 1)]
    return [
        build_actor_call(builder.add_endpoint("platform-login", [], 2)),
        *builder.group_steps([*screens, build_actor_call(friends)], 3),
        {"parallel": regions, "min_success": 1, "race": True},
        build_actor_call(builder.add_write("daily-reward", "rewards", False)),
    ]


ARCHITECTURES = {
    "ad-exchange": build_ad_exchange,
    "card-authorization": build_card_authorization,
    "travel-search": build_travel_search,
    "saas-federation": build_saas_federation,
    "hospital-portal": build_hospital_portal,
    "game-login": build_game_login,
}
FIXED_ENTRY_POLICIES: dict[str, Step] = {
    "hospital-portal": {"attempts": 1, "timeout_ms": 120000},
    "game-login": {"attempts": 3, "timeout_ms": 30000, "backoff_ms": 1000},
}


def generate_request(rng: random.Random) -> dict[str, str]:
    """Draws Zipf-skewed attributes, and each feature flag independently with its rollout share."""
    request = {flag: "on" if rng.random() < share else "off" for flag, share in FLAG_ROLLOUTS.items()}
    for attribute, values in ATTRIBUTES.items():
        request[attribute] = rng.choices(values, [(rank + 1) ** -1.5 for rank in range(len(values))])[0]
    return request


def generate_mesh(name: str, seed: int, small: bool) -> dict[str, Any]:
    """Selects the fan-out that brings the first request closest to 5,000 injection points, or to 100 if small."""
    rng = random.Random(f"{name}:{seed}:requests")
    requests = [generate_request(rng) for _ in range(4 if small else 2000)]
    candidates = []
    for percent in range(70, 170, 2):
        builder = Builder(f"{name}:{seed}:{percent}", small, percent / 100)
        edge = builder.add_endpoint("edge", ARCHITECTURES[name](builder), 3)
        entry = {**builder.build_call(edge, 2, retry_on=TRANSPORT), **FIXED_ENTRY_POLICIES.get(name, {})}
        mesh: dict[str, Any] = {
            **({"version": 2, "zones": ["a", "b", "c"]} if name in ZONED_ARCHITECTURES else {"version": 1}),
            "entry": entry,
            **({"expect": {"counters": builder.counters}} if builder.counters else {}),
            "services": builder.services,
            "requests": requests,
        }
        point_count = 2 * count_attempts(builder.services, entry, requests[0]) + 2 * len(builder.services)
        candidates.append((abs(point_count - (100 if small else 5000)), percent, mesh))
    return min(candidates)[2]


if __name__ == "__main__":
    write_meshes(__doc__, ARCHITECTURES, generate_mesh)
