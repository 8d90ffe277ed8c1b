"""Building blocks for a target that speaks ldfi's target protocol (docs/targets.md)."""

import hashlib
import json
import sys
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any


@dataclass(frozen=True)
class Experiment:
    """One line of the target's input."""

    seed: int
    request: dict[str, str]
    faults: frozenset[str]


class Span:
    """A span under construction. `fields` holds the fields of its kind, and `stage` or `group`."""

    def __init__(self, kind: str, name: str, start_ms: int, **fields: Any) -> None:
        self.kind = kind
        self.name = name
        self.start_ms = start_ms
        self.end_ms = start_ms
        self.result = "ok"
        self.fields = fields
        self.children: list[Span] = []

    def add_child(self, kind: str, name: str, start_ms: int, **fields: Any) -> "Span":
        child = Span(kind, name, start_ms, **fields)
        self.children.append(child)
        return child

    def set_result(self, result: str, end_ms: int) -> "Span":
        self.result = result
        self.end_ms = end_ms
        return self

    def walk_tree(self, parent: "Span | None" = None) -> Iterator[tuple["Span", "Span | None"]]:
        """Yields this span and its descendants, each with its parent."""
        yield self, parent
        for child in self.children:
            yield from child.walk_tree(self)


@dataclass
class Encoder:
    """Numbers the spans of one run."""

    span_ids: dict[Span, int] = field(default_factory=dict)

    def encode_span(self, span: Span, parent: Span | None) -> dict[str, Any]:
        self.span_ids[span] = len(self.span_ids)
        encoded = {
            "id": self.span_ids[span],
            "kind": span.kind,
            "name": span.name,
            "start_ms": span.start_ms,
            "end_ms": span.end_ms,
            "result": span.result,
            "child_count": len(span.children),
            **span.fields,
        }
        if parent is not None:
            encoded["parent"] = self.span_ids[parent]
        return encoded


def digest_sources() -> str:
    """Returns a version that changes with the arguments, and with every loaded module outside the standard library."""
    digest = hashlib.sha256(json.dumps(sys.argv[1:]).encode())
    for name, module in sorted(sys.modules.items()):
        path = getattr(module, "__file__", None)
        # A machine's own start-up hooks would give each worker another version.
        is_hook = name.endswith("customize") or (name.startswith("_") and name != "__main__")
        if path and not is_hook and name.partition(".")[0] not in sys.stdlib_module_names and Path(path).is_file():
            digest.update(Path(path).read_bytes())
    return digest.hexdigest()[:12]


def serve_experiments(run_experiment: Callable[[Experiment], Span], version: str | None = None) -> None:
    """Answers each input line with the span tree that `run_experiment` returns, until the input ends.

    The root's result is "pass", or the reason for the failure.
    """
    version = version or digest_sources()
    for line in sys.stdin:
        message = json.loads(line)
        root = run_experiment(Experiment(message["seed"], message["request"], frozenset(message["faults"])))
        encoder = Encoder()
        answer = {
            "id": message["id"],
            "outcome": "pass" if root.result == "pass" else "fail",
            "reason": None if root.result == "pass" else root.result,
            "version": version,
            "structured": True,
            "attributes_traced": True,
            "spans": [encoder.encode_span(span, parent) for span, parent in root.walk_tree()],
        }
        print(json.dumps(answer), flush=True)
