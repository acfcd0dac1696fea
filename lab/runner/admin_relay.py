"""Stands in for a management network, so that a node's namespace needs no link to the outside."""

import asyncio
import contextlib
import ipaddress
import socket

from harness.admin import DEFAULT_ADMIN_PORT, parse_endpoint
from harness.namespace import Namespace
from runner.placement import Machine

STOCK_STATUS = b'HTTP/1.0 200 OK\r\n\r\n{"ready": true}'


async def _copy_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with contextlib.closing(writer), contextlib.suppress(OSError):
        while data := await reader.read(65536):
            writer.write(data)


class AdminRelay:
    """Without `host`, the node has no daemon, and the relay answers that it is ready."""

    def __init__(self, host: Namespace | None) -> None:
        self._host = host
        self.daemon_endpoint = f"127.0.0.1:{DEFAULT_ADMIN_PORT}"

    async def start(self, machine: Machine, endpoint: str, resources: contextlib.ExitStack) -> str:
        """Returns `endpoint` with its port. It ends with `resources`."""
        server = await asyncio.start_server(self._relay_request, *parse_endpoint(endpoint))
        resources.callback(server.close)
        endpoint = machine.format_endpoint(server.sockets[0].getsockname()[1])
        if ipaddress.ip_address(machine.address).is_loopback:
            # `syntick keys rotate` checks a MAC that covers the address at which the daemon was reached.
            self.daemon_endpoint = endpoint
        return endpoint

    async def _relay_request(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError, EOFError, asyncio.CancelledError):
            if not self._host:
                await reader.readuntil(b"\r\n\r\n")
                return writer.write(STOCK_STATUS)
            with self._host.create_socket(socket.AF_INET) as connection:
                connection.setblocking(False)
                loop = asyncio.get_running_loop()
                await loop.sock_connect(connection, parse_endpoint(self.daemon_endpoint))
                node_reader, node_writer = await asyncio.open_connection(sock=connection.dup())
            await asyncio.gather(_copy_stream(reader, node_writer), _copy_stream(node_reader, writer))
