"""Bounds the time at which a final verdict was proposed, from the `elapsed_ms` of the status reads.

`elapsed_ms` stops at a campaign's verdict, and continues for the campaigns that still run. The difference is the age
of the verdict in cluster time. That stands still without a leader and never runs faster than a client's clock, so the
real age is no less.
"""

from collections import defaultdict

from rollback import ROLLBACK_KIND
from run_record import RunRecord

# A leader that pauses within one read gives its campaigns different times, so one read does not prove an offset.
MIN_OFFSET_COUNT = 2


def find_latest_verdict_times_ms(run: RunRecord) -> dict[str, int]:
    """Returns, by campaign key, a time on the clients' clock at which the final verdict had been proposed."""
    latest_ms_by_key: dict[str, int] = {}
    offsets_ms: dict[tuple[int, str, str], list[int]] = defaultdict(list)
    for read in sorted(run.list_answered_operations("status"), key=lambda read: read.end_ms):
        # After a rollback, a key may name a campaign that started at another time.
        epoch = sum(fault.kind == ROLLBACK_KIND and fault.end_ms < read.start_ms for fault in run.faults)
        for running in (status for status in read.response if status["verdict"] is None):
            for status in read.response:
                key, offset_ms = status["key"], running["elapsed_ms"] - status["elapsed_ms"]
                known_offsets_ms = offsets_ms[epoch, running["key"], key]
                if status["verdict"] is None:
                    known_offsets_ms.append(offset_ms)
                elif status["verdict"] != "incomplete" and len(known_offsets_ms) >= MIN_OFFSET_COUNT:
                    latest_ms = read.end_ms - max(0, offset_ms - max(known_offsets_ms))
                    latest_ms_by_key[key] = min(latest_ms, latest_ms_by_key.get(key, latest_ms))
    return latest_ms_by_key
