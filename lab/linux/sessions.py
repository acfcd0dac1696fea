"""Connections that must survive every fault: checksummed transfers, idle sessions and slow handshakes."""

import asyncio
import concurrent.futures
import contextlib
import dataclasses
import hashlib
import itertools
import os
import random
import socket
import threading
import time
from collections.abc import AsyncIterator, Callable, Coroutine

from harness.namespace import Namespace
from harness.waiting import TIMEOUT_S, wait_until
from linux.network import NARROW_PATH_ADDRESSES, SERVICE_ADDRESSES, SERVICE_PORT, WORKSTATION_ADDRESSES

TRANSFER_ADDRESSES = 2 * (*WORKSTATION_ADDRESSES, *NARROW_PATH_ADDRESSES)
CHUNK_BYTES = 32 * 1024
CHUNKS_PER_FILE = 32
CHUNK_INTERVAL_S = 0.025
IDLE_SESSIONS_PER_SERVER = 4
# The time from connect() to the completion's arrival. Its ratio to the interval is the number in flight.
COMPLETION_DELAY_S = 1
HANDSHAKE_INTERVAL_S = 0.01
TIMED_REQUEST_INTERVAL_S = 0.1

_DROP_MARK = 1
_DROP_RULES = f"""
table inet lab {{
  chain output {{ type filter hook output priority filter; meta mark {_DROP_MARK} tcp flags == ack drop; }}
}}
"""


class SessionError(Exception):
    """A connection returned the wrong data."""


def create_client_socket(source_address: str) -> tuple[socket.socket, tuple[str, int]]:
    """Return a socket that is bound to `source_address`, and the service endpoint of its family."""
    is_ipv6 = ":" in source_address
    client = socket.socket(socket.AF_INET6 if is_ipv6 else socket.AF_INET)
    client.bind((source_address, 0))
    return client, (SERVICE_ADDRESSES[is_ipv6], SERVICE_PORT)


class HttpConnection:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._reader, self._writer = reader, writer

    async def check_echo(self) -> None:
        nonce = os.urandom(8).hex()
        body = await self._get_body(f"/echo/{nonce}")
        if body != f"{nonce} {self._writer.get_extra_info('sockname')[0]}".encode():
            raise SessionError(f"/echo/{nonce} returned {body!r}")

    async def get_server_name(self) -> str:
        return (await self._get_body("/name")).decode()

    async def check_round_trip(self, path: str) -> int:
        """Upload random data slowly, download it slowly, and return the number of bytes transferred."""
        sent_hash, received_hash = hashlib.sha256(), hashlib.sha256()
        size = CHUNK_BYTES * CHUNKS_PER_FILE
        self._send_header("PUT", path, size)
        for _ in range(CHUNKS_PER_FILE):
            sent_hash.update(chunk := os.urandom(CHUNK_BYTES))
            self._writer.write(chunk)
            await asyncio.sleep(CHUNK_INTERVAL_S)
        await self._reader.readexactly(await self._read_header())
        self._send_header("GET", path)
        for _ in range(await self._read_header() // CHUNK_BYTES):
            received_hash.update(await self._reader.readexactly(CHUNK_BYTES))
            await asyncio.sleep(CHUNK_INTERVAL_S)
        if received_hash.digest() != sent_hash.digest():
            raise SessionError(f"the SHA-256 of {path} differs from that of the upload")
        return 2 * size

    async def _get_body(self, path: str) -> bytes:
        async with asyncio.timeout(TIMEOUT_S):
            self._send_header("GET", path)
            return await self._reader.readexactly(await self._read_header())

    def _send_header(self, method: str, path: str, body_size: int = 0) -> None:
        header = f"{method} {path} HTTP/1.1\r\nHost: lab\r\nContent-Length: {body_size}\r\n\r\n"
        self._writer.write(header.encode())

    async def _read_header(self) -> int:
        """Return the size of the body."""
        header = (await self._reader.readuntil(b"\r\n\r\n")).decode()
        if not header.startswith("HTTP/1.1 2"):
            raise SessionError(f"unexpected response {header!r}")
        return int(header.partition("Content-Length: ")[2].partition("\r")[0] or 0)


@contextlib.asynccontextmanager
async def open_connection(source_address: str,
                          completion_delay_s: float = 0) -> AsyncIterator[HttpConnection]:
    """With `completion_delay_s`, the handshake's ACK is dropped, so the first request completes it."""
    client, service = create_client_socket(source_address)
    with client:
        client.setblocking(False)
        # A small window keeps a download on the network for as long as it is being read.
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2 * CHUNK_BYTES)
        client.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, _DROP_MARK if completion_delay_s else 0)
        async with asyncio.timeout(TIMEOUT_S):
            await asyncio.get_running_loop().sock_connect(client, service)
        await asyncio.sleep(completion_delay_s)
        client.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, 0)
        reader, writer = await asyncio.open_connection(sock=client)
        try:
            yield HttpConnection(reader, writer)
        finally:
            writer.transport.abort()
            await asyncio.sleep(0)  # lets the transport unregister the socket before it is closed


@dataclasses.dataclass
class SessionSummary:
    transfer_count: int = 0
    transferred_bytes: int = 0
    idle_session_count: int = 0
    handshake_count: int = 0
    errors: list[str] = dataclasses.field(default_factory=list)

    def __str__(self) -> str:
        return (f"{self.transfer_count} transfers ({self.transferred_bytes / 1e6:,.0f} MB), "
                f"{self.idle_session_count} idle sessions and {self.handshake_count:,} slow handshakes "
                f"intact; broken: {len(self.errors)}{''.join(f'; {error}' for error in self.errors[:3])}")


class Sessions:
    """Runs in a background thread, from construction, which waits for the sessions, to `finish_sessions`."""

    def __init__(self, workstation: Namespace, server_count: int, timed_session_count: int = 0) -> None:
        self.timed_requests: list[tuple[float, float]] = []  # monotonic start time and delay, in seconds
        self._timed_session_count = timed_session_count
        self.transfer_server_names: list[str] = []
        self._summary = SessionSummary()
        self._idle_session_count = IDLE_SESSIONS_PER_SERVER * server_count
        self._open_count = 0
        self._stop_request: concurrent.futures.Future[None] = concurrent.futures.Future()
        workstation.run_command("nft", "--file", "-", standard_input="flush ruleset" + _DROP_RULES)
        self._thread = threading.Thread(target=asyncio.run, args=[self._run_sessions()], daemon=True)
        with workstation.enter():
            self._thread.start()
        expected_count = len(TRANSFER_ADDRESSES) + self._idle_session_count + timed_session_count
        wait_until(lambda: self._open_count == expected_count or self._summary.errors, "sessions are open")

    def finish_sessions(self) -> SessionSummary:
        self._stop_request.set_result(None)
        self._thread.join()
        return self._summary

    async def _run_sessions(self) -> None:
        self._stopped = asyncio.wrap_future(self._stop_request)
        addresses = itertools.cycle(WORKSTATION_ADDRESSES)
        async with asyncio.TaskGroup() as tasks:
            for address in TRANSFER_ADDRESSES:
                tasks.create_task(self._record_error(self._run_transfer, address))
            for _ in range(self._idle_session_count):
                tasks.create_task(self._record_error(self._run_idle_session, next(addresses)))
            for _ in range(self._timed_session_count):
                tasks.create_task(self._record_error(self._run_timed_session, next(addresses)))
            while not self._stopped.done():
                tasks.create_task(self._record_error(self._run_slow_handshake, next(addresses)))
                await asyncio.sleep(HANDSHAKE_INTERVAL_S)

    async def _record_error(self, run_session: Callable[[str], Coroutine[None, None, None]],
                            address: str) -> None:
        try:
            await run_session(address)
        except (OSError, EOFError, SessionError) as error:
            self._summary.errors.append(f"{run_session.__name__} from {address}: {error!r}")

    async def _run_transfer(self, address: str) -> None:
        path = f"/uploads/{os.urandom(8).hex()}"
        async with open_connection(address) as connection:
            self.transfer_server_names.append(await connection.get_server_name())
            self._open_count += 1
            while not self._stopped.done():
                async with asyncio.timeout(TIMEOUT_S):
                    size = await connection.check_round_trip(path)
                self._summary.transferred_bytes += size
        self._summary.transfer_count += 1

    async def _run_idle_session(self, address: str) -> None:
        async with open_connection(address) as connection:
            await connection.check_echo()
            self._open_count += 1
            await self._stopped
            await connection.check_echo()
        self._summary.idle_session_count += 1

    async def _run_timed_session(self, address: str) -> None:
        async with open_connection(address) as connection:
            self._open_count += 1
            while not self._stopped.done():
                start_time = time.monotonic()
                await connection.check_echo()
                self.timed_requests.append((start_time, time.monotonic() - start_time))
                await asyncio.sleep(random.expovariate(1 / TIMED_REQUEST_INTERVAL_S))

    async def _run_slow_handshake(self, address: str) -> None:
        async with open_connection(address, COMPLETION_DELAY_S) as connection:
            await connection.check_echo()
        self._summary.handshake_count += 1
