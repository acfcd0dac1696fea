"""Each machine posts its flood's samples to the router over the overlay, and gets the keyring in return.

The router thus has the samples of a machine that is destroyed, and a partition also cuts off the keyring.
"""

import contextlib
import http.client
import http.server
import json
import pathlib
import socketserver
import threading
from collections.abc import Iterator

from harness.clock import write_atomically
from harness.namespace import Namespace
from harness.processes import Message
from linux.network import Host

EXCHANGE_PORT = 8080
EXCHANGE_INTERVAL_S = 0.25
EXCHANGE_TIMEOUT_S = 1

FloodSamples = dict[str, list[Message]]  # the reports of `syntick-lab frame-flood`, by machine name


@contextlib.contextmanager
def serve_exchange(namespace: Namespace, keyring_path: pathlib.Path) -> Iterator[FloodSamples]:
    samples: FloodSamples = {}

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            if request["samples"]:
                machine_samples = samples.setdefault(request["machine"], [])
                machine_samples += request["samples"][len(machine_samples) - request["first_index"]:]
            keyring = keyring_path.read_bytes()
            self.send_response_only(http.HTTPStatus.OK)
            self.send_header("Content-Length", str(len(keyring)))
            self.end_headers()
            self.wfile.write(keyring)

    # HTTPServer would look up its own name, which a lab namespace cannot resolve.
    with namespace.enter():
        server = socketserver.ThreadingTCPServer(("", EXCHANGE_PORT), Handler)
    server.daemon_threads = True
    with server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield samples
        finally:
            server.shutdown()


@contextlib.contextmanager
def run_exchange(host: Host, machine_name: str, keyring_path: pathlib.Path) -> Iterator[list[Message]]:
    """Keep `keyring_path` up to date, and deliver what the caller appends to the list."""
    samples: list[Message] = []
    stop_request = threading.Event()

    def post_samples(first_index: int, new_samples: list[Message]) -> bytes:
        connection = http.client.HTTPConnection(host.gateways[0], EXCHANGE_PORT, timeout=EXCHANGE_TIMEOUT_S)
        with contextlib.closing(connection):
            connection.request("POST", "/", json.dumps(
                {"machine": machine_name, "first_index": first_index, "samples": new_samples}))
            return connection.getresponse().read()

    def run_loop() -> None:
        delivered_count = 0
        while not stop_request.wait(EXCHANGE_INTERVAL_S):
            new_samples = samples[delivered_count:]
            with contextlib.suppress(OSError, http.client.HTTPException):
                write_atomically(keyring_path, post_samples(delivered_count, new_samples))
                delivered_count += len(new_samples)

    thread = threading.Thread(target=run_loop)
    with host.namespace.enter():
        thread.start()
    try:
        yield samples
    finally:
        stop_request.set()
        thread.join()
