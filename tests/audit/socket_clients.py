"""Clients on Linux TCP sockets. They record digests of both directions and judge nothing."""

import hashlib
import os
import random
import socket

from support.processes import parse_endpoint

# Longer than any fault plus TCP's retransmission backoff after it.
RESPONSE_TIMEOUT_S = 20
MAX_MESSAGE_SIZE = 30_000
MESSAGE_INTERVAL_S = 0.2
KEEPALIVE_INTERVAL_S = 3


def exchange_message(connection, entry, size):
    message, response = os.urandom(size), b""
    entry.size, entry.sent, entry.error = size, hashlib.sha256(message).hexdigest()[:16], None
    try:
        connection.sendall(message)
        while len(response) < size and (chunk := connection.recv(size - len(response))):
            response += chunk
    except OSError as error:
        entry.error = type(error).__name__
    entry.received = hashlib.sha256(response).hexdigest()[:16]


def run_attempt(record, service, scheduled_s):
    with record.add_entry("attempt", service=service, scheduled_s=scheduled_s, is_connected=False) as entry:
        try:
            connection = socket.create_connection(parse_endpoint(service), RESPONSE_TIMEOUT_S)
        except OSError as error:
            entry.error = type(error).__name__
            return
        with connection:
            entry.is_connected = True
            exchange_message(connection, entry, random.choice([1, 40, 3000]))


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
