"""Charges an order. The replicas share a ledger: a directory with one file for each charge."""

import os
import sys
import uuid
from pathlib import Path
from urllib.parse import parse_qs, urlsplit

from static_service import StaticHandler, serve_requests


class BillingHandler(StaticHandler):
    def build_body(self) -> str:
        order_id = uuid.UUID(parse_qs(urlsplit(self.path).query)["order"][0])
        # DEFECT: every request is a new charge, so a retry after a lost response charges twice.
        # The correction makes the order id the idempotency key.
        charge_id = order_id if "--fixed" in sys.argv else uuid.uuid4()
        order_directory = Path(os.environ["LDFI_SCRATCH_DIRECTORY"], "ledger", str(order_id))
        order_directory.mkdir(parents=True, exist_ok=True)
        (order_directory / str(charge_id)).touch()
        return "charged"


if __name__ == "__main__":
    serve_requests(BillingHandler)
