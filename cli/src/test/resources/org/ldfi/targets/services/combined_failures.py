"""A shop that tolerates a failed call to its store. Its arguments name the further effects of that failure."""

import os
import secrets
import sys
import threading
from http.client import HTTPException
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.request import Request, urlopen

HAS_OUTAGE = threading.Event()
HAS_SESSION = threading.Event()
HAS_WRONG_TOTAL = threading.Event()
LATE_WORK_DELAY_S = 0.5
TIMERS_BY_FILE: dict[Path, threading.Timer] = {}


def call_store(path: str, headers: dict[str, str]) -> None:
    urlopen(Request(os.environ["STORE_URL"] + path, headers=headers), timeout=20).close()


def apply_effects(effects: list[str], violation_file: Path) -> None:
    """Applies `effects` in order. Those after "late" follow the first check of their run, however late that comes."""
    for count, effect in enumerate(effects, 1):
        if effect == "late":
            timer = threading.Timer(LATE_WORK_DELAY_S, apply_effects, [effects[count:], violation_file])
            TIMERS_BY_FILE[violation_file] = timer
            return
        if effect == "exit":
            os._exit(1)
        elif effect == "untraced":
            call_store("/audit", {})
        elif effect == "outage":
            HAS_OUTAGE.set()
        elif effect == "wrong-total":
            HAS_WRONG_TOTAL.set()
        elif effect == "violation":
            violation_file.write_text(f"order a1{secrets.token_hex(6)} was charged twice")


class Handler(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        path, _, run_id = self.path.partition("?id=")
        violation_file = Path(os.environ["LDFI_SCRATCH_DIRECTORY"], "violation-" + run_id)
        status = 503 if HAS_OUTAGE.is_set() and path == "/page" else 200
        body = violation_file.read_bytes() if violation_file.exists() else b"ok"
        if path == "/violation" and HAS_WRONG_TOTAL.is_set() and not violation_file.exists():
            body = b"the total is wrong"
        if path == "/violation":
            HAS_SESSION.clear()
        if path == "/page":
            if HAS_SESSION.is_set() and "session" in sys.argv:
                status = 409
            HAS_SESSION.set()
            try:
                call_store("/charge", {"traceparent": self.headers["traceparent"]})
            except (OSError, HTTPException):
                apply_effects(sys.argv[1:], violation_file)
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)
        if path == "/violation" and violation_file in TIMERS_BY_FILE:
            TIMERS_BY_FILE.pop(violation_file).start()


ThreadingHTTPServer(("127.0.0.1", int(os.environ["PORT"])), Handler).serve_forever()
