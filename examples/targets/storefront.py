"""A storefront with plain evidence, whose lineage ldfi infers by probes.

The page shows twelve optional tiles. It has one defect: it fails if exactly the tiles 2, 5 and 9 are missing.
The argument --fixed removes the defect.
"""

import sys
from functools import partial

from ldfi_plain import Context, Promises, serve_handlers

TILE_COUNT = 12
REPLICA_COUNT = 4


def call_with_failover(context: Context, service: str, timeout_ms: int) -> str:
    result = "unavailable"
    for replica in range(REPLICA_COUNT):
        result = context.call_instance(service, f"{service}.{replica}", timeout_ms)
        if result not in ("timeout", "unavailable"):
            break
    return result


def run_client(context: Context) -> str:
    result = call_with_failover(context, "page", 500)
    return "pass" if result in ("ok", "degraded") else f"the page is {result}"


def serve_page(context: Context) -> str:
    if call_with_failover(context, "session", 20) != "ok":
        return "error"
    results = context.run_in_parallel(
        [partial(context.call_instance, f"tile-{tile}", f"tiles.{tile}", 30, tile=tile) for tile in range(TILE_COUNT)]
    )
    missing_tiles = {tile for tile, result in enumerate(results) if result != "ok"}
    if missing_tiles == {2, 5, 9} and "--fixed" not in sys.argv:
        return "error"
    return "degraded" if missing_tiles else "ok"


def serve_lookup(_context: Context) -> str:
    return "ok"


if __name__ == "__main__":
    handlers = {"client": run_client, "page": serve_page, "session": serve_lookup, "tiles": serve_lookup}
    serve_handlers(handlers, "storefront", promises=Promises())
