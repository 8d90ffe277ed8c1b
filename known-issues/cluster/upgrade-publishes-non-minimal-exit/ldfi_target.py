"""Building blocks for a target that speaks ldfi's target protocol (docs/targets.md)."""

import ast
import hashlib
import importlib.util
import json
import sys
import sysconfig
from collections.abc import Callable, Container, Iterable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

RULE_PROMISES = ("endpoint_behavior", "independent_attempts")
STANDARD_ROOTS = [
    Path(sysconfig.get_path(name, vars={"platbase": sys.base_exec_prefix})).resolve()
    for name in ("stdlib", "platstdlib")
]


def write_answer(answer: dict[str, Any]) -> None:
    print(json.dumps(answer), flush=True)


@dataclass(frozen=True)
class Experiment:
    """One line of the target's input."""

    seed: int
    request: dict[str, str]
    faults: frozenset[str]


@dataclass(frozen=True)
class Deployment:
    """The zone and host of each instance that has one, and how late a response is under `service-delay`."""

    zones: dict[str, str] = field(default_factory=dict)
    hosts: dict[str, str] = field(default_factory=dict)
    service_delay_ms: int = 10_000

    def list_fault_kinds(self) -> list[str]:
        """Returns the `fault_kinds` of an answer."""
        outages = [kind for kind, names in (("zone-outage", self.zones), ("host-outage", self.hosts)) if names]
        return ["hang", "error", "service-error", "service-delay", *outages]

    def get_span_fields(self, instance: str) -> dict[str, Any]:
        """Returns the further fields of an `rpc` span."""
        zone, host = self.zones.get(instance), self.hosts.get(instance)
        return {"zone": zone, "host": host, "service_delay_ms": self.service_delay_ms}


@dataclass(frozen=True)
class AttemptEffects:
    """What faults do to one attempt. With an `injected_result`, no handler runs."""

    drops_request: bool
    injected_result: str | None
    handler_delay_ms: int
    drops_response: bool


def compute_effects(faults: Container[str], attempt: "Span", path: str) -> AttemptEffects:
    """Returns the effects of `faults` on the `rpc` span `attempt`."""
    instance, zone, host = (attempt.fields.get(key) or "" for key in ("instance", "zone", "host"))
    service = instance.rpartition(".")[0]

    def has_fault(*fault_ids: str) -> bool:
        return any(fault_id in faults for fault_id in fault_ids)

    injected_result = "error" if has_fault(f"error:{path}", f"service-error:{service}") else None
    if has_fault(f"crash:{instance}", f"outage:{service}", f"zone-outage:{zone}", f"host-outage:{host}"):
        injected_result = "unavailable"
    return AttemptEffects(
        drops_request=has_fault(f"drop-request:{path}", f"hang:{instance}"),
        injected_result=injected_result,
        handler_delay_ms=attempt.fields.get("service_delay_ms", 0) if has_fault(f"service-delay:{service}") else 0,
        drops_response=has_fault(f"drop-response:{path}"),
    )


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


def list_loaded_sources() -> Iterator[Path]:
    """Yields the files of the loaded modules outside the standard library."""
    for name, module in list(sys.modules.items()):
        path = getattr(module, "__file__", None)
        # A machine's own start-up hooks would give each worker another digest.
        is_hook = name.endswith("customize") or (name.startswith("_") and name != "__main__")
        if path and not is_hook and not is_standard(Path(path)):
            yield Path(path)


def is_standard(source: Path) -> bool:
    """Decides by the location, since a local module may have the name of a standard one."""
    return any(source.resolve().is_relative_to(root) for root in STANDARD_ROOTS) and not is_installed(source)


def is_installed(source: Path) -> bool:
    return not {"site-packages", "dist-packages"}.isdisjoint(source.parts)


def list_imported_paths(source: Path) -> Iterator[Path]:
    """Yields the file or directory of each module or package that `source` imports anywhere, without running any."""
    try:
        nodes = list(ast.walk(ast.parse(source.read_bytes())))
    except (SyntaxError, ValueError):
        return  # A compiled module, or a file that cannot run.
    names = [alias.name for node in nodes if isinstance(node, ast.Import) for alias in node.names]
    for node in nodes:
        if isinstance(node, ast.ImportFrom) and 0 < node.level < len(source.parents):
            yield source.parents[node.level - 1]
        elif isinstance(node, ast.ImportFrom) and node.module:
            names.append(node.module)
    for name in {name.partition(".")[0] for name in names}:
        spec = getattr(sys.modules[name], "__spec__", None) if name in sys.modules else importlib.util.find_spec(name)
        if spec:
            yield from (Path(path) for path in (spec.origin, *(spec.submodule_search_locations or ())) if path)


def digest_sources() -> str:
    """Returns a digest of the loaded modules, and of the modules that the target's own code may import later."""
    visited: set[Path] = set()
    pending = list(list_loaded_sources())
    while pending:
        path = pending.pop().resolve()
        if path not in visited and not is_standard(path):
            visited.add(path)
            if path.is_dir():
                pending += path.rglob("*.py")
            elif path.is_file() and not is_installed(path):
                pending += list_imported_paths(path)
    digests = sorted(hashlib.sha256(path.read_bytes()).hexdigest() for path in visited if path.is_file())
    return hashlib.sha256(json.dumps(digests).encode()).hexdigest()[:12]


def identify_build(version: str | None) -> dict[str, str]:
    """Returns the fields of an answer that identify the build.

    A campaign resumes only with a `version`, which must change with all that the target reads besides its
    Python sources.
    """
    return {"source_digest": digest_sources(), **({"version": version} if version else {})}


def serve_experiments(
    run_experiment: Callable[[Experiment], Span],
    version: str | None = None,
    promises: Iterable[str] = (),
    digests: dict[str, Any] | None = None,
) -> None:
    """Answers each input line with the span tree that `run_experiment` returns, until the input ends.

    The root's result is "pass", or the reason for the failure. The target declares only the `promises` that you
    name: "structured", "attributes_traced", "endpoint_behavior" and "independent_attempts". The last two include
    "structured", and so does `digests`, which is the answer's field of that name.
    """
    names = set(promises)
    if unknown_names := names - {"structured", "attributes_traced", *RULE_PROMISES}:
        raise ValueError(f"unknown promises: {sorted(unknown_names)}")
    rule_promises = {name: True for name in RULE_PROMISES if name in names}
    build = identify_build(version)
    for line in sys.stdin:
        message = json.loads(line)
        root = run_experiment(Experiment(message["seed"], message["request"], frozenset(message["faults"])))
        encoder = Encoder()
        answer = {
            "id": message["id"],
            "outcome": "pass" if root.result == "pass" else "fail",
            "reason": None if root.result == "pass" else root.result,
            **build,
            "structured": "structured" in names or bool(rule_promises or digests),
            "attributes_traced": "attributes_traced" in names,
            "promises": rule_promises,
            "digests": digests,
            "spans": [encoder.encode_span(span, parent) for span, parent in root.walk_tree()],
        }
        write_answer(answer)
