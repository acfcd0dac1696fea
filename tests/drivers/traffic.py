"""Clients' workloads that the tests of both nodes share."""

import concurrent.futures
import contextlib
import socket
import threading
import time

from drivers.testbed import SERVICE_ADDRESSES, check_echo

SESSION_COUNT = 8
SESSION_INTERVAL_S = 0.005


def send_every_segment_size(testbed):
    for address in SERVICE_ADDRESSES:
        with testbed.connect(address) as connection:
            for size in range(1, connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG) + 1):
                check_echo(connection, size)
            check_echo(connection, 100_000)


@contextlib.contextmanager
def keep_sessions_busy(testbed):
    """Exchange data on SESSION_COUNT connections during the `with` block, and fail if one breaks."""
    stop_event = threading.Event()

    def run_session(connection):
        with connection:
            while not stop_event.is_set():
                check_echo(connection, 1200)
                time.sleep(SESSION_INTERVAL_S)

    connections = [testbed.connect(address) for address in SERVICE_ADDRESSES * (SESSION_COUNT // 2)]
    with concurrent.futures.ThreadPoolExecutor(SESSION_COUNT) as executor:
        sessions = [executor.submit(run_session, connection) for connection in connections]
        try:
            yield
        finally:
            stop_event.set()
    for session in sessions:
        session.result()
