"""A shop, its catalog and a memcached stub. The shop's arguments are its calls; `!` marks a required one."""

import os
import socket
import socketserver
import sys
import time
import urllib.parse
import urllib.request
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer


def send_call(target: str, traceparent: str) -> bool:
    try:
        if target.startswith("/"):
            request = urllib.request.Request(os.environ["CATALOG_URL"] + target, headers={"traceparent": traceparent})
            with urllib.request.urlopen(request, timeout=5):
                return True
        address = urllib.parse.urlsplit(os.environ["CACHE_URL"])
        with socket.create_connection((address.hostname, address.port or 0), timeout=5) as connection:
            connection.sendall(f"get {target}\r\n".encode())
            return connection.recv(100) != b""
    except OSError:
        return False


class HttpHandler(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        status = 200
        for call in sys.argv[2:] if self.path == "/cart" else []:
            target = call.lstrip("!").format(user=self.headers["user"], id=time.monotonic_ns())
            if not send_call(target, self.headers["traceparent"]) and call.startswith("!"):
                status = 503
                break
        self.send_response(status)
        self.send_header("Content-Length", "0")
        self.end_headers()


class CacheHandler(socketserver.StreamRequestHandler):
    def handle(self) -> None:
        for _ in self.rfile:
            self.wfile.write(b"END\r\n")


handler = CacheHandler if sys.argv[1] == "cache" else HttpHandler
ThreadingHTTPServer(("127.0.0.1", int(os.environ["PORT"])), handler).serve_forever()
