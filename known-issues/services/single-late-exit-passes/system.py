"""front exits DELAY_S after an error of back, once in the campaign. The recorder, outside the system, grants that exit and prints all events."""
import os
import signal
import sys
import threading
import time
import urllib.request
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

role = sys.argv[1]
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
has_granted_exit = False


def record_event(name):
    return opener.open(f"http://127.0.0.1:{os.environ['RECORDER_PORT']}/{os.getpid()}/{name}").read()


def exit_if_granted():
    if record_event("asks") == b"1":
        record_event("EXITS")
        os._exit(1)


def handle_sigterm(*arguments):
    record_event("sigterm")
    os._exit(0)


class Handler(BaseHTTPRequestHandler):
    def log_message(self, *arguments):
        pass

    def do_GET(self):
        global has_granted_exit
        body = b"0"
        if role == "recorder":
            print(f"{time.monotonic():.3f} {self.path}", flush=True)
            if self.path.endswith("asks") and not has_granted_exit:
                has_granted_exit, body = True, b"1"
        elif role == "front":
            headers = {name: value for name, value in self.headers.items() if name.lower().startswith("trace")}
            try:
                opener.open(urllib.request.Request(os.environ["BACK_URL"] + "/stock", headers=headers), timeout=2).read()
                record_event("request")
            except OSError:
                record_event("fault")
                threading.Timer(float(os.environ["DELAY_S"]), exit_if_granted).start()
        self.send_response(200)
        self.send_header("Content-Length", "1")
        self.end_headers()
        self.wfile.write(body)


if role == "front":
    signal.signal(signal.SIGTERM, handle_sigterm)
    record_event("start")
ThreadingHTTPServer(("127.0.0.1", int(os.environ["PORT"])), Handler).serve_forever()
