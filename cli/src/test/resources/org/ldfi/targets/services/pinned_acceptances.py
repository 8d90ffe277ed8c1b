"""A shop, its catalog, and stubs of memcached and PostgreSQL.

The shop's argument lists its calls: a path, a key or a column. `!CALL` is required, `USER!CALL` is required for that
user, and `CALL>OTHER` has a fallback.
"""

import os
import socket
import socketserver
import sys
import time
import urllib.parse
import urllib.request
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

STARTUP = b"\0\0\0\20\0\3\0\0user\0a\0\0"
READY = b"Z\0\0\0\5I"


def send_messages(variable_name: str, *messages: bytes) -> bool:
    address = urllib.parse.urlsplit(os.environ[variable_name])
    with socket.create_connection((address.hostname, address.port or 0), timeout=5) as connection:
        for message in messages:
            connection.sendall(message)
            if not connection.recv(100):
                return False
    return True


def send_call(target: str, traceparent: str) -> bool:
    try:
        if target.startswith("/"):
            request = urllib.request.Request(os.environ["CATALOG_URL"] + target, headers={"traceparent": traceparent})
            with urllib.request.urlopen(request, timeout=5):
                return True
        if ":" in target or target.startswith("key"):
            return send_messages("CACHE_URL", f"get {target}\r\n".encode())
        query = f"SELECT {target} FROM orders WHERE id = {time.monotonic_ns()}\0".encode()
        return send_messages("DB_URL", STARTUP, b"Q" + (len(query) + 4).to_bytes(4, "big") + query)
    except OSError:
        return False


class HttpHandler(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        status = 200
        user = self.headers["user"]
        for call in sys.argv[2].split() if self.path == "/cart" else []:
            targets = call.split("!")[-1].format(user=user, id=time.monotonic_ns()).split(">")
            has_passed = any(send_call(target, self.headers["traceparent"]) for target in targets)
            if not has_passed and call.startswith(("!", user + "!")):
                status = 503
                break
        self.send_response(status)
        self.send_header("Content-Length", "0")
        self.end_headers()


class CacheHandler(socketserver.StreamRequestHandler):
    def handle(self) -> None:
        for _ in self.rfile:
            self.wfile.write(b"END\r\n")


class DatabaseHandler(socketserver.StreamRequestHandler):
    def handle(self) -> None:
        header = self.rfile.read(4)
        while header:
            self.rfile.read(int.from_bytes(header[-4:], "big") - 4)
            self.wfile.write(READY)
            header = self.rfile.read(5)


HANDLERS: dict[str, type[socketserver.BaseRequestHandler]] = {"cache": CacheHandler, "db": DatabaseHandler}
ThreadingHTTPServer(("127.0.0.1", int(os.environ["PORT"])), HANDLERS.get(sys.argv[1], HttpHandler)).serve_forever()
