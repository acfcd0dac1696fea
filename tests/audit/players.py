"""Usage: python3 -m audit.players RECORD_PATH START_TIME

Open-loop clients of audit.application on Linux sockets. They record and judge nothing. SIGUSR1 closes the
sessions of DRAINED_SERVER. SIGTERM ends the load and writes the record.
"""

import asyncio
import contextlib
import gc
import itertools
import json
import os
import pathlib
import random
import signal
import socket
import struct
import sys

from linux.network import SERVICE_ADDRESSES

from audit.application import GREETING_SIZE, PORTS, REQUEST_ID_SIZE, get_negotiation
from audit.record import Record
from audit.socket_clients import FLIGHT_SIZE, MESSAGE_INTERVAL_S, RESPONSE_TIMEOUT_S, compute_digest
from support.linux_clients import RESET_ON_CLOSE, has_cookie

ATTEMPT_RATE = 60
BANNED_ATTEMPT_RATE = 10
BANNED_ADDRESSES = ("198.19.9.9", "2001:db8:4000::99")
BANNED_TIMEOUT_S = 1
# The first attempts, and then one in SESSION_INTERVAL, stay open as sessions. One that fails is replaced.
INITIAL_SESSION_COUNT = 24
SESSION_INTERVAL = 600
MAX_MESSAGE_SIZE = 4000
DRAINED_SERVER = "server3"
ROUTER_ADDRESS = "198.19.0.254"
HEARTBEAT_INTERVAL_S = 0.02
# tcpi_total_retrans and tcpi_dsack_dups of struct tcp_info.
RETRANSMISSION_FIELDS = struct.Struct("100xI112xI")


def count_lost_segments(connection):
    """Return the retransmissions that the server did not report as duplicates."""
    retransmission_count, duplicate_count = RETRANSMISSION_FIELDS.unpack(
        connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, RETRANSMISSION_FIELDS.size))
    return retransmission_count - duplicate_count


async def receive_bytes(connection, size):
    data = b""
    while len(data) < size:
        if not (chunk := await asyncio.get_running_loop().sock_recv(connection, size - len(data))):
            raise ConnectionAbortedError(f"end of file after {len(data)} of {size} bytes")
        data += chunk
    return data


async def send_message(connection, entry, size):
    message = os.urandom(size)
    entry.size, entry.sent, entry.request_id = size, compute_digest(message), message[:REQUEST_ID_SIZE].hex()
    await asyncio.get_running_loop().sock_sendall(connection, message)


async def send_request(connection, entry, record):
    await asyncio.get_running_loop().sock_connect(connection, (entry.address, entry.port))
    entry.connected_s, entry.negotiation = record.get_time_s(), get_negotiation(connection)
    entry.is_stateless = has_cookie(connection)
    if not entry.waits_for_greeting:
        await send_message(connection, entry, entry.size)
    entry.server, entry.server_negotiation = json.loads(await receive_bytes(connection, GREETING_SIZE))
    if entry.waits_for_greeting:
        await send_message(connection, entry, entry.size)
    entry.received = compute_digest(await receive_bytes(connection, entry.size))


class Players:
    def __init__(self, record):
        self._record = record
        self._is_stopping = self._is_draining = False
        self._failed_session_count = 0
        self._epoch = 0  # SIGUSR2 starts the next. The sessions of the second epoch end with it.
        self._tasks = asyncio.TaskGroup()

    async def run_load(self):
        loop = asyncio.get_running_loop()
        loop.add_signal_handler(signal.SIGTERM, setattr, self, "_is_stopping", True)
        loop.add_signal_handler(signal.SIGUSR1, setattr, self, "_is_draining", True)
        loop.add_signal_handler(signal.SIGUSR2, lambda: setattr(self, "_epoch", self._epoch + 1))
        async with self._tasks:
            self._tasks.create_task(self._start_attempts("attempt", ATTEMPT_RATE))
            self._tasks.create_task(self._start_attempts("banned_attempt", BANNED_ATTEMPT_RATE))
            await self._measure_delays()

    async def _measure_delays(self):
        """The router resets each heartbeat, so the interval includes the delays of the clients' own link."""
        while not self._is_stopping:
            with self._record.add_entry("heartbeat"):
                with contextlib.suppress(ConnectionRefusedError):
                    await asyncio.open_connection(ROUTER_ADDRESS, PORTS[0])
                await asyncio.sleep(HEARTBEAT_INTERVAL_S)

    async def _start_attempts(self, kind, rate):
        time_s = self._record.get_time_s()
        for index in itertools.count():
            time_s += random.expovariate(rate)
            await asyncio.sleep(time_s - self._record.get_time_s())
            if self._is_stopping:
                return
            self._tasks.create_task(self._run_attempt(kind, index, time_s))

    async def _run_attempt(self, kind, index, scheduled_s):
        epoch = self._epoch
        is_ipv6, is_banned = random.random() < 0.3, kind == "banned_attempt"
        with socket.socket(socket.AF_INET6 if is_ipv6 else socket.AF_INET) as connection:
            connection.setblocking(False)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            if is_banned:
                connection.bind((BANNED_ADDRESSES[is_ipv6], 0))
            with self._record.add_entry(
                    kind, scheduled_s=scheduled_s, address=SERVICE_ADDRESSES[is_ipv6],
                    port=PORTS[random.random() < 0.1], waits_for_greeting=random.random() < 0.25,
                    size=random.choice([REQUEST_ID_SIZE, 200, FLIGHT_SIZE]), connected_s=None, server=None,
                    sent=None, received=None, request_id=None, error=None) as entry:
                try:
                    async with asyncio.timeout(BANNED_TIMEOUT_S if is_banned else RESPONSE_TIMEOUT_S):
                        await send_request(connection, entry, self._record)
                except OSError as error:
                    entry.error, entry.client_port = type(error).__name__, connection.getsockname()[1]
                    # An orphaned socket would go on retransmitting into later operations.
                    connection.setsockopt(*RESET_ON_CLOSE)
            if entry.error or is_banned:
                return
            if self._failed_session_count or index < INITIAL_SESSION_COUNT or index % SESSION_INTERVAL == 0:
                self._failed_session_count = max(self._failed_session_count - 1, 0)
                await self._run_session(connection, index, entry.server, epoch)

    async def _run_session(self, connection, index, server, epoch):
        await asyncio.sleep(MESSAGE_INTERVAL_S)
        while not (self._is_stopping or (self._is_draining and server == DRAINED_SERVER)
                   or epoch == 1 < self._epoch):
            lost_count = count_lost_segments(connection)
            with self._record.add_entry("message", session=index, server=server, received=None,
                                        error=None) as entry:
                try:
                    async with asyncio.timeout(RESPONSE_TIMEOUT_S):
                        await send_message(connection, entry, random.randint(1, MAX_MESSAGE_SIZE))
                        entry.received = compute_digest(await receive_bytes(connection, entry.size))
                except OSError as error:
                    entry.error, entry.lost_count = type(error).__name__, 0
                    self._failed_session_count += 1
                    return
            await asyncio.sleep(MESSAGE_INTERVAL_S)
            entry.lost_count = count_lost_segments(connection) - lost_count


if __name__ == "__main__":
    random.seed(os.environ["SYNTICK_TEST_SEED"])
    gc.disable()  # a collection stops every client
    players_record = Record(float(sys.argv[2]))
    asyncio.run(Players(players_record).run_load())
    players_record.write_file(pathlib.Path(sys.argv[1]))
