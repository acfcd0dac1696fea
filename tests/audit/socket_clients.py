"""Clients on Linux TCP sockets. They record digests of both directions and judge nothing."""

import contextlib
import hashlib
import os
import random
import socket
import struct
import time

from harness.admin import parse_endpoint

from support.linux_clients import RESET_ON_CLOSE

# Longer than any fault plus TCP's retransmission backoff after it.
RESPONSE_TIMEOUT_S = 20
MAX_MESSAGE_SIZE = 30_000
MESSAGE_INTERVAL_S = 0.2
KEEPALIVE_INTERVAL_S = 3
# Ten writes of this size fill the initial congestion window, and arrive while the connection is opened.
FLIGHT_WRITE_SIZE = 1200
FLIGHT_SIZE = 10 * FLIGHT_WRITE_SIZE
SMALL_REQUEST_SIZE = 40
SLOW_CONNECT_TIMEOUT_S = 2
SLOW_ACCEPT_INTERVAL_S = 0.2
# A server resets a client for which its accept queue has had no room for this long.
MAX_HOLD_S = 60
# tcpi_bytes_acked and tcpi_reord_seen of struct tcp_info.
TCP_INFO_FIELDS = struct.Struct("120xQ92xI")


def compute_digest(data):
    return hashlib.sha256(data).hexdigest()[:16]


def exchange_message(connection, entry, size, write_size=MAX_MESSAGE_SIZE):
    message, response = os.urandom(size), b""
    entry.size, entry.sent, entry.error = size, compute_digest(message), None
    try:
        for offset in range(0, size, write_size):
            connection.sendall(message[offset:offset + write_size])
        while len(response) < size and (chunk := connection.recv(size - len(response))):
            response += chunk
    except OSError as error:
        entry.error = type(error).__name__
    entry.received = compute_digest(response)


def send_request(entry, service, size, connect_timeout_s, response_timeout_s=RESPONSE_TIMEOUT_S):
    entry.service, entry.is_connected = service, False
    try:
        connection = socket.create_connection(parse_endpoint(service), connect_timeout_s)
    except OSError as error:
        entry.error = type(error).__name__
        return
    with connection:
        entry.is_connected = True
        connection.settimeout(response_timeout_s)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        exchange_message(connection, entry, size, FLIGHT_WRITE_SIZE)
        if entry.error:  # an orphaned socket would go on retransmitting its completion
            connection.setsockopt(*RESET_ON_CLOSE)
        acknowledged_size, entry.reordering_count = TCP_INFO_FIELDS.unpack(
            connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, TCP_INFO_FIELDS.size))
        entry.acknowledged_size = acknowledged_size - 1  # Linux counts the SYN


def run_attempt(record, service, scheduled_s):
    with record.add_entry("attempt", scheduled_s=scheduled_s) as entry:
        send_request(entry, service, random.choice([1, SMALL_REQUEST_SIZE, FLIGHT_SIZE]), RESPONSE_TIMEOUT_S)


def run_slow_attempt(record, service, timeout_s=RESPONSE_TIMEOUT_S):
    with record.add_entry("slow_attempt", timeout_s=timeout_s) as entry:
        send_request(entry, service, SMALL_REQUEST_SIZE, SLOW_CONNECT_TIMEOUT_S, timeout_s)


def serve_slowly(listener, request_digests):
    """Echo one request per SLOW_ACCEPT_INTERVAL_S until `listener` is shut down, and list their digests."""
    with contextlib.suppress(OSError):
        while True:
            with listener.accept()[0] as connection, contextlib.suppress(OSError):
                connection.settimeout(RESPONSE_TIMEOUT_S)
                request = connection.recv(SMALL_REQUEST_SIZE)
                request_digests.append(compute_digest(request))
                connection.sendall(request)
            time.sleep(SLOW_ACCEPT_INTERVAL_S)


def run_session(record, service, index, stop_event):
    with socket.create_connection(parse_endpoint(service), RESPONSE_TIMEOUT_S) as connection:
        # A client that waits for a response sends nothing else that a restarted server could reset.
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, KEEPALIVE_INTERVAL_S)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, KEEPALIVE_INTERVAL_S)
        while not stop_event.wait(MESSAGE_INTERVAL_S):
            with record.add_entry("message", session=index) as entry:
                exchange_message(connection, entry, random.randint(1, MAX_MESSAGE_SIZE))
            if entry.received != entry.sent:
                return
