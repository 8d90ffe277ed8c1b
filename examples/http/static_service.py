"""A service that answers every request with its own instance name."""

import os
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer


class Server(ThreadingHTTPServer):
    request_queue_size = 128


class StaticHandler(BaseHTTPRequestHandler):
    def build_body(self) -> str:
        return os.environ["LDFI_INSTANCE"]

    def do_GET(self) -> None:
        body = self.build_body().encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        # Without this header, Java's HttpClient may send its next request on the closing connection.
        self.send_header("Connection", "close")
        self.end_headers()
        self.wfile.write(body)

    do_POST = do_GET


def serve_requests(handler: type[StaticHandler]) -> None:
    Server(("127.0.0.1", int(os.environ["PORT"])), handler).serve_forever()


if __name__ == "__main__":
    serve_requests(StaticHandler)
