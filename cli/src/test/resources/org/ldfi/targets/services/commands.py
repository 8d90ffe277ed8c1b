"""An HTTP service that sends commands to Redis. Its arguments are the variant and a file that counts requests."""
import contextlib
import os
import random
import socket
import string
import sys
import threading
import time
import uuid
from http.server import BaseHTTPRequestHandler, HTTPServer

VARIANT = sys.argv[1]
POLL_PERIOD_SECONDS = 0.9
served_paths: list[str] = []


def send_command(*arguments: str) -> bool:
    """Returns whether a reply has arrived."""
    host, port = os.environ["CACHE_0_ADDRESS"].split(":")
    text = f"*{len(arguments)}\r\n" + "".join(f"${len(argument)}\r\n{argument}\r\n" for argument in arguments)
    try:
        with socket.create_connection((host, int(port))) as connection:
            connection.sendall(text.encode())
            return bool(connection.recv(100))
    except OSError:
        return False


def count_pipeline_replies() -> int:
    host, port = os.environ["CACHE_0_ADDRESS"].split(":")
    reply_count = 0
    with contextlib.suppress(OSError), socket.create_connection((host, int(port))) as connection:
        connection.sendall(b"*2\r\n$4\r\nDECR\r\n$5\r\nstock\r\n*2\r\n$4\r\nINCR\r\n$4\r\nsold\r\n")
        replies = connection.makefile("rb")
        while reply_count < 2 and replies.readline():
            reply_count += 1
    return reply_count


def send_polls() -> None:
    while True:
        time.sleep(POLL_PERIOD_SECONDS)
        if VARIANT in ("polled", "fallback"):
            send_command("GET", "flags")
        elif VARIANT == "cursor":
            send_command("XREAD", "STREAMS", "events", str(len(served_paths)))
        elif VARIANT == "token":
            send_command("SET", "leader", "".join(random.choices(string.ascii_lowercase, k=8)))


def draw_key_order() -> list[int]:
    """The order changes with each request, and continues after a restart, so a restart does not reproduce it."""
    with open(sys.argv[2], "ab") as request_log:
        request_log.write(b".")
        return random.Random(request_log.tell()).sample([1, 2], 2)


def serve_page() -> bool:
    """Returns whether the request has succeeded. The variants `token` and `cursor` tolerate every failure."""
    if VARIANT == "ping":
        return send_command("PING")
    if VARIANT == "polled":
        return send_command("GET", "flags")
    if VARIANT == "fallback":
        return send_command("GET", "banner") or send_command("GET", "flags")
    if VARIANT in ("retry", "tolerant-retry"):
        return send_command("GET", "banner") or send_command("PING") or VARIANT == "tolerant-retry"
    if VARIANT == "tables":
        session_key = "session:" + "".join(random.choices(string.ascii_lowercase, k=12))
        table_keys = (f"order:{len(served_paths)}", "price:1", "alice:cart", session_key)
        return all(send_command("GET", key) for key in table_keys)
    if VARIANT == "pipeline":
        return count_pipeline_replies() != 1
    if VARIANT in ("race", "sequence"):
        keys = draw_key_order()
        results = {key: send_command("INCR", f"order:{uuid.UUID(int=len(served_paths))}:{key}") for key in keys}
        return results[2 if VARIANT == "race" else keys[1]]
    send_command("GET", "banner")
    return True


class Handler(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        served_paths.append(self.path)
        self.send_response(200 if serve_page() else 500)
        self.send_header("Content-Length", "0")
        self.end_headers()


threading.Thread(target=send_polls, daemon=True).start()
HTTPServer(("127.0.0.1", int(os.environ["PORT"])), Handler).serve_forever()
