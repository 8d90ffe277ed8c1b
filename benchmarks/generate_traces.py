#!/usr/bin/env python3
"""Prints SPAN_COUNT spans of 81 services as OTLP JSON lines, for timing `ldfi mesh import`."""

import json
import random
import sys
from collections import defaultdict

TRACES_PER_BATCH = 100
SPANS_PER_TRACE = 25
DISTINCT_BATCH_COUNT = 20
PLACEHOLDER = "@" * 6
MS = 10**6

Attributes = dict[str, str | int]


def encode_attributes(attributes: Attributes) -> list[object]:
    return [{"key": key, "value": {"intValue" if isinstance(value, int) else "stringValue": str(value)}}
            for key, value in attributes.items()]


class Batch:
    """One export request of a collector. A few flows have most of its traces, and 1 call in 500 fails."""

    def __init__(self, generator: random.Random) -> None:
        self.generator = generator
        self.spans_by_service: dict[str, list[object]] = defaultdict(list)
        for _ in range(TRACES_PER_BATCH):
            self.trace_id = f"{PLACEHOLDER}{generator.getrandbits(104):026x}"
            flow_index = min(int(generator.expovariate(0.3)), 19)
            self.add_handler("gateway", flow_index, "", 17 * 10**17 + generator.randrange(10**12), 0)

    def add_handler(self, service: str, index: int, parent_id: str, start_ns: int, depth: int) -> int:
        """Returns the handler's end time."""
        span_id = self.create_id()
        time_ns = start_ns + MS
        for callee_index in range(3 * index, 3 * index + 3) if depth < 2 else ():
            callee, call_id = f"s{depth}-{callee_index % 40}", self.create_id()
            end_ns = self.add_handler(callee, callee_index, call_id, time_ns + MS, depth + 1) + MS
            self.add_span(service, 3, "GET", (call_id, span_id), (time_ns, end_ns), {
                "url.full": f"http://{callee}:8080{self.create_path(callee_index)}",
                "server.address": callee,
                "http.response.status_code": 500 if self.generator.random() < 0.002 else 200})
            time_ns = end_ns + MS // 10
        route = f"/items{index}/{{id}}"
        attributes: Attributes = {
            "http.route": route, "url.path": self.create_path(index), "http.response.status_code": 200}
        if depth == 0:
            attributes["tier"] = self.generator.choice(["gold", "free"])
        self.add_span(service, 2, f"GET {route}", (span_id, parent_id), (start_ns, time_ns), attributes)
        return time_ns

    def add_span(self, service: str, kind: int, name: str, ids: tuple[str, str], times_ns: tuple[int, int],
                 attributes: Attributes) -> None:
        self.spans_by_service[service].append({
            "traceId": self.trace_id, "spanId": ids[0], "parentSpanId": ids[1], "name": name, "kind": kind,
            "startTimeUnixNano": str(times_ns[0]), "endTimeUnixNano": str(times_ns[1]),
            "attributes": encode_attributes({"http.request.method": "GET", **attributes}), "status": {}, "flags": 257})

    def create_id(self) -> str:
        return f"{self.generator.getrandbits(64):016x}"

    def create_path(self, index: int) -> str:
        return f"/items{index}/{self.generator.randrange(10**6)}"

    def encode_line(self) -> bytes:
        resources = [{
            "resource": {"attributes": encode_attributes(
                {"service.name": service, "service.instance.id": f"{service}-{self.generator.randrange(3)}"})},
            "scopeSpans": [{"scope": {"name": "http"}, "spans": spans}],
        } for service, spans in self.spans_by_service.items()]
        return json.dumps({"resourceSpans": resources}, separators=(",", ":")).encode() + b"\n"


def main() -> None:
    if len(sys.argv) != 2 or not sys.argv[1].isdigit():
        sys.exit("usage: generate_traces.py SPAN_COUNT")
    generator = random.Random(1)
    lines = [Batch(generator).encode_line() for _ in range(DISTINCT_BATCH_COUNT)]
    for index in range(int(sys.argv[1]) // (TRACES_PER_BATCH * SPANS_PER_TRACE)):
        sys.stdout.buffer.write(lines[index % len(lines)].replace(PLACEHOLDER.encode(), b"%06x" % index))


if __name__ == "__main__":
    main()
