"""What `cluster recover` and `cluster restore` may lose, and what the judge therefore does not require.

A fault of the kind `rollback` runs from the last time whose acknowledgements must survive to the end of the command.
"""

from dataclasses import replace

from history import Fault, Operation

ROLLBACK_KIND = "rollback"
ROLLED_BACK_PREFIX = "rolled-back "
# Exit code 2 is that of a client that was connected to the previous epoch, or that names a lost campaign.
ROLLED_BACK_EXIT_CODES = (0, 1, 2)


def overlaps_rollback(faults: list[Fault], start_ms: int, end_ms: int) -> bool:
    return any(f.kind == ROLLBACK_KIND and f.start_ms <= end_ms and start_ms <= f.end_ms for f in faults)


def mark_rolled_back_operations(faults: list[Fault], operations: list[Operation]) -> list[Operation]:
    """Prefixes the names of the calls whose answers need not hold after a rollback, so that the checks skip them."""
    repeated_keys = {call.parameters["key"] for call in operations if call.parameters.get("is_repeated")}

    def is_rolled_back(operation: Operation) -> bool:
        if operation.exit_code not in ROLLED_BACK_EXIT_CODES:
            return False
        if operation.name in ("wait", "export"):
            # These name a campaign by its id, which another campaign may have taken.
            return operation.parameters["key"] in repeated_keys and not operation.parameters.get("is_repeated")
        is_overlapping = overlaps_rollback(faults, operation.start_ms, operation.end_ms)
        return operation.name in ("submit", "status") and is_overlapping

    return [replace(call, name=ROLLED_BACK_PREFIX + call.name) if is_rolled_back(call) else call for call in operations]
