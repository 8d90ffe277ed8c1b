"""Services that show their outcome only after the response, or only on a new process. Usage: as systems.py."""
import os
import signal
import socket
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path

from systems import IS_FIXED, STORE_URLS, Handler, Request, call, counter, increment_key, server, state

SCRATCH_DIRECTORY = Path(os.environ["LDFI_SCRATCH_DIRECTORY"])
LATE_SECONDS = 2 if "--slow" in sys.argv else 0.7
open_transactions: dict[str, float] = {}


def call_store(request: Request) -> bool:
    with suppress(OSError):
        return call(STORE_URLS[0] + "/item", request.context) == 200
    return False


def call_backup(context: dict[str, str]) -> None:
    with suppress(OSError):
        call(os.environ["BACKUP_URL"] + "/item", context)


def can_connect() -> bool:
    host, port = os.environ["STORE_0_ADDRESS"].split(":")
    with suppress(OSError), socket.create_connection((host, int(port))):
        return True
    return False


def mark_violation(name: str = "violation") -> None:
    (SCRATCH_DIRECTORY / name).touch()


def serve_later_violation(request: Request) -> int:
    """A failed call violates the check, except in the first request."""
    is_first_request = next(counter) == 0
    if not call_store(request) and not is_first_request:
        mark_violation()
    return 200


def serve_lasting_exception(request: Request) -> int:
    if state.get("is_broken"):
        raise RuntimeError("closes the connection")
    state["is_broken"] = not call_store(request)
    return 200


def serve_failing_next_request(request: Request) -> int:
    if state.pop("is_broken", False):
        return 500
    state["is_broken"] = not call_store(request)
    return 200


def serve_late_outage(request: Request) -> int:
    """Fails every request for good once it has been idle after a failed call."""
    if time.monotonic() > state.get("outage_time", float("inf")):
        return 500
    if not call_store(request) or "outage_time" in state:
        state["outage_time"] = time.monotonic() + 1.5
    return 200


def serve_late_violation(request: Request) -> int:
    """The id ends with the request's plan. A failed call violates the check later, unless the plan is `a`."""
    run_id, plan = request.query.split("_")
    if not call_store(request) and plan != "a":
        threading.Timer(LATE_SECONDS, mark_violation, [run_id]).start()
    return 200


def serve_cold_late_violation(request: Request) -> int:
    """Violates the check later if the first request's call fails; with --pair, only if its fallback fails too."""
    is_first_request = next(counter) == 0
    if call_store(request):
        return 200
    with suppress(OSError):
        if "--pair" in sys.argv:
            return call(os.environ["BACKUP_URL"] + "/item", request.context)
    if is_first_request:
        threading.Timer(LATE_SECONDS, mark_violation, [request.query.split("_")[0]]).start()
    return 200


def serve_late_repair(request: Request) -> int:
    """With --after-check, the repair waits until the check has failed, however slow the machine is."""
    path = SCRATCH_DIRECTORY / request.query.split("_")[0]

    def repair_state() -> None:
        while "--after-check" in sys.argv and not path.with_suffix(".checked").exists():
            time.sleep(0.05)
        path.unlink()

    if not call_store(request):
        path.touch()
        threading.Timer(LATE_SECONDS, repair_state).start()
    return 200


def serve_disturbed_copy(request: Request) -> int:
    """As beside another copy: plan `a` is late_repair, and with `b`, one request after a failed one fails too."""
    if request.query.endswith("_a"):
        return serve_late_repair(request)
    marker_path = Path(os.environ["COUNT_FILE"]).with_suffix(".disturbed")
    if state.get("is_broken") and not marker_path.exists():
        marker_path.touch()
        return 500
    state["is_broken"] = not call_store(request)
    return 500 if state["is_broken"] else 200


def serve_late_outbox(request: Request) -> int:
    """Records each message; after a failed call, only once the check has missed it."""
    path = SCRATCH_DIRECTORY / request.query.split("_")[0]

    def write_outbox() -> None:
        while not path.with_suffix(".checked").exists():
            time.sleep(0.05)
        path.touch()

    if call_store(request):
        path.touch()
    else:
        threading.Thread(target=write_outbox).start()
    return 200


def serve_late_untraced_call(request: Request) -> int:
    """Each failed call postpones the late one, so it never arrives during a run."""
    def call_if_due() -> None:
        if time.monotonic() >= state["due_time"]:
            call_backup({})

    if not call_store(request) or "due_time" in state:
        state["due_time"] = time.monotonic() + LATE_SECONDS
        threading.Timer(LATE_SECONDS, call_if_due).start()
    return 200


def serve_untraced_fallback(request: Request) -> int:
    if not call_store(request):
        call_backup(request.context if "--fixed" in sys.argv else {})
    return 200


def serve_exit_on_reconnect(request: Request) -> int:
    def reconnect() -> None:
        time.sleep(LATE_SECONDS)
        while not can_connect():
            time.sleep(0.1)
        os._exit(1)

    if not increment_key("visits"):
        threading.Thread(target=reconnect).start()
    return 200


def serve_required_key(request: Request) -> int:
    """Fails if Redis is up and lacks the key `required` twice. With --own, the first request sets that key."""
    host, port = os.environ["STORE_0_ADDRESS"].split(":")
    with suppress(OSError), socket.create_connection((host, int(port))) as connection:
        if "--own" in sys.argv and not state.get("has_key"):
            state["has_key"] = increment_key("required")
        for _ in range(2):
            connection.sendall(b"*2\r\n$6\r\nEXISTS\r\n$8\r\nrequired\r\n")
            if connection.recv(64) != b":0\r\n":
                return 200
            time.sleep(1)
        return 500
    return 200


def serve_dropped_buffer(request: Request) -> int:
    """Gives up on a write that is still refused after some time."""
    def retry_write() -> None:
        if not can_connect():
            mark_violation(request.query.split("_")[0])

    if not increment_key("visits"):
        threading.Timer(LATE_SECONDS, retry_write).start()
    return 200


def serve_cold_plan(request: Request) -> int:
    """Plan `b` needs the value that an earlier request has cached."""
    state["has_item"] = call_store(request) or state.get("has_item", False)
    return 200 if state["has_item"] or request.query.endswith("_a") else 500


def serve_log_file_cache(request: Request) -> int:
    if call_store(request):
        (SCRATCH_DIRECTORY / "items.log").touch()
    return 200 if (SCRATCH_DIRECTORY / "items.log").exists() else 500


def serve_snapshot_file(request: Request) -> int:
    """Saves each answer. A failed call without that file fails the next request, or with `--exit` exits later."""
    snapshot_file = SCRATCH_DIRECTORY / "snapshot"
    if state.pop("lacks_snapshot", False):
        return 500
    if call_store(request):
        snapshot_file.write_text(request.query)
    elif not snapshot_file.exists() and "--exit" in sys.argv:
        threading.Timer(LATE_SECONDS, os._exit, [1]).start()
    elif not snapshot_file.exists():
        state["lacks_snapshot"] = not IS_FIXED
    return 200


def serve_write_once_cache(request: Request) -> int:
    """Keeps the item in the working directory, and never writes it again."""
    cache_file = Path("items")
    if call_store(request) and not cache_file.exists():
        cache_file.touch()
    return 200 if cache_file.exists() else 500


def serve_poisoned_cache(request: Request) -> int:
    """A failed call of plan `a` caches a value that only plan `b` cannot use."""
    if request.query.endswith("_b"):
        return 500 if state.get("is_poisoned") else 200
    state["is_poisoned"] = not call_store(request) or state.get("is_poisoned", False)
    return 200


def serve_pinned_plan(request: Request) -> int:
    """Plan `a` keeps to one replica, and plan `b` rotates. Only a failure of the last replica is not handled."""
    index = 0 if request.query.endswith("_a") else next(counter) % len(STORE_URLS)
    with suppress(OSError):
        return call(STORE_URLS[index] + "/item", request.context)
    return 500 if index == len(STORE_URLS) - 1 else 200


def serve_skipped_replica(request: Request) -> int:
    """Tries the replicas in order. The very first retry fails before it reaches its proxy."""
    marker_path = Path(os.environ["COUNT_FILE"]).with_suffix(".skipped")
    for index, url in enumerate(STORE_URLS):
        if index == 1 and not marker_path.exists():
            marker_path.touch()
            continue
        with suppress(OSError):
            return call(url + "/item", request.context)
    return 500


def serve_stray_failover(request: Request) -> int:
    """After the first failed call to the backup, it once skips the first replica, as after a timeout in connecting."""
    marker_path = Path(os.environ["COUNT_FILE"]).with_suffix(".skipped")
    with suppress(OSError):
        call(os.environ["BACKUP_URL"] + "/item", request.context)
        return call(STORE_URLS[0] + "/item", request.context)
    replica_index = 0 if marker_path.exists() else 1
    marker_path.touch()
    return call(STORE_URLS[replica_index] + "/item", request.context)


def serve_retry_budget(request: Request) -> int:
    """Handles three failed calls in its life."""
    return 200 if call_store(request) or next(counter) < 3 else 500


def serve_leaking_pool(request: Request) -> int:
    """Each failed call leaks one of three connections."""
    if state.get("leak_count", 0) >= 3:
        return 500
    state["leak_count"] = state.get("leak_count", 0) + (not call_store(request))
    return 200


def serve_open_transaction(request: Request) -> int:
    """The next request whose call succeeds commits the write of one whose call has failed.

    The write must be at least as many milliseconds old as the second argument says.
    """
    if not call_store(request):
        open_transactions[request.query.split("_")[0]] = time.monotonic()
        return 200
    for run_id, start_time in open_transactions.items():
        if time.monotonic() - start_time >= int(sys.argv[2]) / 1000:
            mark_violation(run_id)
    return 200


def serve_closing_breaker(request: Request) -> int:
    """Every third failed call rejects all requests for 1 s; with --slow, for 15 s."""
    if time.monotonic() < state.get("close_time", 0):
        return 503
    if not call_store(request) and next(counter) % 3 == 2:
        state["close_time"] = time.monotonic() + (15 if "--slow" in sys.argv else 1)
    return 200


def serve_reconnecting(request: Request) -> int:
    """The request after a failed call gets the status in the second argument."""
    if state.pop("is_broken", False):
        return int(sys.argv[2])
    state["is_broken"] = not call_store(request)
    return 200


def serve_health_checked(request: Request) -> int:
    """Handles a failed call, but not a store that three health checks in a row have found down."""
    if state.get("down_count", 0) >= 3:
        if "--fallback" in sys.argv:
            suffix = f"/{int.from_bytes(os.urandom(3), 'big')}" if "--generated-id" in sys.argv else ""
            return call(os.environ["BACKUP_URL"] + "/item" + suffix, request.context)
        return 200 if "--fixed" in sys.argv else 500
    call_store(request)
    return 200


def check_health() -> None:
    while True:
        time.sleep(0.3)
        state["down_count"] = 0 if can_connect() else state.get("down_count", 0) + 1


def serve_idle_login(request: Request) -> int:
    """After idle time it makes another call, whose failure is not handled."""
    is_expired = time.monotonic() - state.get("last_time", float("inf")) > 1.9
    state["last_time"] = time.monotonic()
    with suppress(OSError):
        return call(STORE_URLS[0] + "/login", request.context) if is_expired else 200
    return 200 if "--fixed" in sys.argv else 500


def serve_lazy_login(request: Request) -> int:
    """As idle_login. The first request also makes that call, and handles its failure."""
    if next(counter) == 0:
        with suppress(OSError):
            call(STORE_URLS[0] + "/login", request.context)
    return serve_idle_login(request)


def serve_aging_value(request: Request) -> int:
    """Refreshes a value that is 3 s old, and keeps the old one if that call fails, except with --unhandled.

    Requests are quicker in every process after the first refresh.
    With --slow, the fourth request refreshes at the latest.
    """
    marker_path = Path(os.environ["COUNT_FILE"]).with_suffix(".refreshed")
    if time.monotonic() - state.setdefault("refresh_time", time.monotonic()) > 3:
        state["refresh_time"] = time.monotonic()
        marker_path.touch()
        with suppress() if "--unhandled" in sys.argv else suppress(OSError):
            call(STORE_URLS[0] + "/refresh", request.context)
    if not marker_path.exists():
        time.sleep(1.01 if "--slow" in sys.argv else 0.03)
    call_store(request)
    return 200


def serve_expiring_session(request: Request) -> int:
    """The session that the reset command creates is valid for 6 s."""
    is_valid = time.time() - (SCRATCH_DIRECTORY / "session").stat().st_mtime < 6
    call_store(request)
    return 200 if is_valid else 401


def serve_queued_order(request: Request) -> int:
    """Queues an order whose call has failed, with the status in the second argument.

    The next request whose call succeeds gives it the state in the third argument.
    """
    if not call_store(request):
        (SCRATCH_DIRECTORY / f"{request.query}.queued").touch()
        return int(sys.argv[2])
    (SCRATCH_DIRECTORY / f"{request.query}.sent").touch()
    for path in SCRATCH_DIRECTORY.glob("*.queued"):
        path.rename(path.with_suffix("." + sys.argv[3]))
    return 200


class AcceptingHandler(Handler):
    """As queued_order, but every status is 202, and the body rejects the order that it queues."""

    def do_GET(self) -> None:
        request = Request(self.path.split("=")[1], {"traceparent": self.headers["traceparent"]})
        body = b"taken" if serve_queued_order(request) == 200 else b"rejected"
        send_body(self, 202, body)


def send_body(handler: Handler, status: int, body: bytes) -> None:
    handler.send_response(status)
    handler.send_header("Content-Length", str(len(body)))
    handler.end_headers()
    handler.wfile.write(body)


class RedirectHandler(Handler):
    """The role wrong_redirect: as reconnecting, with a wrong body in place of another status."""

    def do_GET(self) -> None:
        body = b"wrong" if state.get("is_broken") else b"correct"
        state["is_broken"] = not call_store(Request("", {"traceparent": self.headers["traceparent"]}))
        send_body(self, 302, body)


def serve_drifting_login(request: Request) -> int:
    """As idle_login. The sixth request also makes that call until it has failed there, as timing can have it."""
    marker_path = Path(os.environ["COUNT_FILE"]).with_suffix(".failed")
    if next(counter) == 5 and not marker_path.exists():
        try:
            call(STORE_URLS[0] + "/login", request.context)
        except OSError:
            marker_path.touch()
    return serve_idle_login(request)


def serve_full_disk(request: Request) -> int:
    """On the machine `a`, every request fails for good from the first failed call on."""
    if not call_store(request) and Path.cwd().name == "machine-a":
        Path("../disk-full").touch()
    return 507 if Path.cwd().name == "machine-a" and Path("../disk-full").exists() else 200


def serve_overflowing_buffer(request: Request) -> int:
    """Buffers three failed calls in its life, and loses the further ones."""
    if not call_store(request) and next(counter) >= 3:
        mark_violation(request.query.split("_")[0])
    return 200


def serve_rare_second_call(request: Request) -> int:
    """Every sixth request makes a second call, whose failure is not handled."""
    with suppress(OSError):
        call(STORE_URLS[0] + "/item/view", request.context)
    return call(STORE_URLS[0] + "/item/summary", request.context) if next(counter) % 6 == 5 else 200


def serve_rate_limit(request: Request) -> int:
    call_store(request)
    return 200 if next(counter) < 12 else 429


def serve_rare_pair(request: Request) -> int:
    """Fails every tenth run in which both calls fail. The count is in a file that no restart removes."""
    with suppress(OSError):
        return 200 if call_store(request) else call(os.environ["BACKUP_URL"] + "/item", request.context)
    with Path(os.environ["COUNT_FILE"]).open("a") as file:
        file.write("x")
        return 500 if file.tell() % 10 == 0 else 200


def serve_backup(request: Request) -> int:
    """Is slow for the id `slow`. Without a B3 header, it needs an earlier request that had one."""
    time.sleep(0.5 if request.query == "slow" else 0)
    state["is_warm"] = "x-b3-traceid" in request.context or state.get("is_warm", False)
    return 200 if state["is_warm"] else 500


def serve_lasting_deadlock(request: Request) -> int:
    if state.get("is_broken"):
        call(os.environ["BACKUP_URL"] + "/item?id=slow", request.context, 0.1)
        return 500
    state["is_broken"] = not call_store(request)
    return 200


def serve_changed_header(request: Request) -> int:
    context = request.context if call_store(request) else {"traceparent": request.context["traceparent"]}
    return call(os.environ["BACKUP_URL"] + "/item", context)


def serve_late_command(request: Request) -> int:
    def write_or_exit() -> None:
        if not increment_key("visits"):
            os._exit(1)

    threading.Timer(LATE_SECONDS, write_or_exit).start()
    return 200


def pause_ldfi(seconds: float) -> None:
    os.kill(int(os.environ["LDFI_PID"]), signal.SIGSTOP)
    threading.Timer(seconds, os.kill, [int(os.environ["LDFI_PID"]), signal.SIGCONT]).start()


def serve_pause_in_request(request: Request) -> int:
    if not call_store(request) and next(counter) == 0:
        pause_ldfi(6)
        time.sleep(6.2)
    return 200


def serve_pause_in_window(request: Request) -> int:
    def call_during_pause() -> None:
        pause_ldfi(3)
        call_backup(request.context)

    if not call_store(request):
        threading.Timer(LATE_SECONDS, call_during_pause).start()
    return 200


def send_heartbeats() -> None:
    while True:
        time.sleep(4)
        call_backup({})


if "--start-call" in sys.argv:
    threading.Timer(1.5, call_backup, [{}]).start()
if "health_checked" in sys.argv:
    threading.Thread(target=check_health, daemon=True).start()
if "--always-202" in sys.argv:
    server.RequestHandlerClass = AcceptingHandler
if "wrong_redirect" in sys.argv:
    server.RequestHandlerClass = RedirectHandler
if "--heartbeat" in sys.argv:
    threading.Thread(target=send_heartbeats, daemon=True).start()
server.serve_forever()
