"""Clients of a node's admin endpoint, which is "ADDR:PORT" or "[ADDR]:PORT"."""

import asyncio
import contextlib
import http.client
import json
from typing import Any, NamedTuple

DEFAULT_ADMIN_PORT = 9765

Status = dict[str, Any]


class HttpResponse(NamedTuple):
    status: int
    headers: http.client.HTTPMessage
    body: str


def parse_endpoint(text: str) -> tuple[str, int]:
    address, _, port = text.rpartition(":")
    return address.strip("[]"), int(port)


def request_path(endpoint: str, path: str, method: str = "GET", timeout_s: float = 5) -> HttpResponse:
    """Connects from the calling thread's network namespace."""
    connection = http.client.HTTPConnection(*parse_endpoint(endpoint), timeout=timeout_s)
    with contextlib.closing(connection):
        connection.request(method, path)
        response = connection.getresponse()
        return HttpResponse(response.status, response.headers, response.read().decode())


def fetch_status(endpoint: str) -> Status:
    """Return an empty status if the node does not answer."""
    try:
        return Status(json.loads(request_path(endpoint, "/status").body))
    except (OSError, http.client.HTTPException):
        return {}


async def fetch_status_async(endpoint: str, timeout_s: float = 2) -> Status:
    """As fetch_status, for a thousand nodes from one thread."""
    try:
        async with asyncio.timeout(timeout_s):
            reader, writer = await asyncio.open_connection(*parse_endpoint(endpoint))
            with contextlib.closing(writer):
                writer.write(b"GET /status HTTP/1.0\r\n\r\n")
                return Status(json.loads((await reader.read()).partition(b"\r\n\r\n")[2]))
    except (OSError, ValueError):
        return {}
