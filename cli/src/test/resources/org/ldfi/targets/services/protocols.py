"""Services whose defects need a cut stream, a late request or a lost WebSocket message.

`protocols.py ROLE [--fixed]` serves one role.
"""

import os
import socket
import struct
import sys
import time
from collections.abc import Iterator
from contextlib import closing, suppress
from http.client import HTTPConnection, HTTPException
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from socketserver import StreamRequestHandler
from urllib.parse import urlsplit

ROLE = sys.argv[1]
IS_FIXED = "--fixed" in sys.argv
TIMEOUT_SECONDS = 0.5
STORE_HOSTS = [urlsplit(url).netloc for url in os.environ["STORE_URLS"].split(",")]
MASKED_MESSAGE = b"\x81\x81\0\0\0\0?"

Headers = dict[str, str]


def read_lines(host: str, target: str, context: Headers) -> Iterator[str]:
    """Yields the whole lines of a response, up to its end or the first failure."""
    with suppress(OSError, HTTPException), closing(HTTPConnection(host, timeout=TIMEOUT_SECONDS)) as connection:
        connection.request("GET", target, headers=context)
        yield from (line.decode().strip() for line in connection.getresponse() if line.endswith(b"\n"))


def connect_store() -> socket.socket:
    host, port = STORE_HOSTS[0].split(":")
    return socket.create_connection((host, int(port)), TIMEOUT_SECONDS)


def serve_feed(path: str, query: str, context: Headers) -> str:
    """Each line has a cursor and an item. The status line after item 2 has the cursor of item 3."""
    lines = ["1 a", "2 b", f"{2 if IS_FIXED else 3} ", "3 c", "4 d"]
    return "".join(line + "\n" for line in lines if line[0] > query)


def serve_reader(path: str, query: str, context: Headers) -> str:
    """Resumes at the next replica after the last cursor."""
    cursor, items = "0", ""
    for host in STORE_HOSTS:
        for line in read_lines(host, "/feed?" + cursor, context):
            cursor, items = line[0], items + line[2:]
        if cursor == "4":
            break
    return "ok" if items == "abcd" else "incomplete"


def serve_hotel(path: str, query: str, context: Headers) -> str:
    """The cancellation of an unknown booking does nothing. The correction records it."""
    file = Path(os.environ["LDFI_SCRATCH_DIRECTORY"], query)
    if not file.exists() if path == "/book" else file.exists() or IS_FIXED:
        file.write_text("ok, booked" if path == "/book" else "ok, cancelled")
    return "done\n"


def serve_saga(path: str, query: str, context: Headers) -> str:
    if list(read_lines(STORE_HOSTS[0], "/book?" + query, context)):
        return "ok, booked"
    list(read_lines(STORE_HOSTS[0], "/cancel?" + query, context))
    return "ok, cancelled"


def serve_socket_client(path: str, query: str, context: Headers) -> str:
    """Handles a WebSocket that cannot be opened, but not one that closes during a call."""
    with suppress(OSError), connect_store() as connection:
        connection.sendall(b"GET /rpc HTTP/1.1\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\r\n")
        connection.recv(1000)
        connection.sendall(MASKED_MESSAGE)
        if not connection.recv(10) and not IS_FIXED:
            return "closed"
    return "ok"


def serve_split_writer(path: str, query: str, context: Headers) -> str:
    """Writes the header and the body of each MongoDB command separately. Only a failed find is tolerated."""
    for name in (b"find", b"insert"):
        body = bytes(9) + b"\2" + name + b"\0"
        with suppress(OSError), connect_store() as connection:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            connection.sendall(struct.pack("<4i", 16 + len(body), 1, 0, 2013))
            time.sleep(0.01)
            connection.sendall(body)
            if connection.recv(1) and name == b"insert":
                return "ok"
    return "ok" if IS_FIXED else "not inserted"


def serve_context_loser(path: str, query: str, context: Headers) -> str:
    list(read_lines(STORE_HOSTS[0], "/list", context))
    list(read_lines(STORE_HOSTS[0], "/convert", {}))
    return "ok"


def serve_token_leaker(path: str, query: str, context: Headers) -> str:
    """Copies the query into its log, a call's path and its response."""
    print("query", query, flush=True)
    return ("ok " if list(read_lines(STORE_HOSTS[0], "/items?" + query, context)) == ["leaf"] else "failed ") + query


def serve_leaf(path: str, query: str, context: Headers) -> str:
    return "leaf\n"


def serve_subscriber(path: str, query: str, context: Headers) -> str:
    return "ok"


def serve_long_stream(path: str, query: str, context: Headers) -> str:
    return "item\n" * 10


class MongoHandler(StreamRequestHandler):
    def handle(self) -> None:
        with suppress(struct.error, OSError):
            length = struct.unpack("<i", self.rfile.read(4))[0] - 4
            if len(self.rfile.read(length)) == length:
                self.wfile.write(b"!")


class BrokerHandler(StreamRequestHandler):
    """Tests each connection once, 2 s after its first line, as nats-server does."""

    def handle(self) -> None:
        with suppress(OSError):
            if self.rfile.readline():
                self.wfile.write(b"+OK\r\n")
                time.sleep(2)
                self.wfile.write(b"PING\r\n")
                self.rfile.read()


def subscribe() -> socket.socket:
    while True:
        with suppress(OSError):
            connection = connect_store()
            connection.sendall(b'CONNECT {"verbose":true}\r\n')
            if connection.recv(100):
                return connection
        time.sleep(0.1)


class Handler(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        with suppress(ConnectionError):
            if self.headers["Upgrade"]:
                self.wfile.write(b"HTTP/1.1 101 OK\r\nUpgrade: websocket\r\nSec-WebSocket-Accept: x\r\n\r\n")
                while self.rfile.read(len(MASKED_MESSAGE)):
                    self.wfile.write(b"\x81\1!")
                return
            url = urlsplit(self.path)
            context = {"traceparent": self.headers.get("traceparent", "")}
            body = globals()["serve_" + ROLE](url.path, url.query, context)
            self.wfile.write(b"HTTP/1.0 200 OK\r\nContent-Type: application/x-ndjson\r\n\r\n" + body.encode())


ADDRESS = ("127.0.0.1", int(os.environ["PORT"]))
SUBSCRIPTION = subscribe() if ROLE == "subscriber" else None
ThreadingHTTPServer(ADDRESS, {"mongo": MongoHandler, "broker": BrokerHandler}.get(ROLE, Handler)).serve_forever()
