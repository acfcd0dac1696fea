"""Filters and servers: starting them, and reading their status."""
import asyncio
import json

from runner.clock import NodeClock, remove_libfaketime_files
from runner.keyrings import KeyringSource
from runner.placement import NodePlacement
from runner.process import Message, Process, Supervisor, format_options, get_binary

STATUS_TIMEOUT_S = 2


async def fetch_status(admin_endpoint: str) -> Message | None:
    """None if the node does not answer."""
    host, _, port = admin_endpoint.rpartition(":")
    try:
        async with asyncio.timeout(STATUS_TIMEOUT_S):
            reader, writer = await asyncio.open_connection(host.strip("[]"), int(port))
            try:
                writer.write(b"GET /status HTTP/1.0\r\n\r\n")
                status: Message = json.loads((await reader.read()).partition(b"\r\n\r\n")[2])
                return status
            finally:
                writer.close()
    except (OSError, ValueError):
        return None


class Node:
    """A filter or server of this machine. It keeps its ports, clock and keyring source across restarts."""

    process: Process

    def __init__(
        self,
        name: str,
        placement: NodePlacement,
        options: dict[str, object],
        clock: NodeClock,
        source: KeyringSource,
    ) -> None:
        self.name = name
        self.role = placement.role
        self.index = placement.index
        self.tunnel_endpoint = placement.tunnel_endpoint
        self.admin_endpoint = placement.admin_endpoint
        self.clock = clock
        self.source = source
        self.cpu_limit = 0.0
        self._options = options

    async def start(self, supervisor: Supervisor, usage_role: str | None = None) -> None:
        binary = get_binary("syntick" if self.role == "filter" else "syntick-lab")
        options = self._options | {
            "keyring": self.source.path,
            "tunnel-listen": self.tunnel_endpoint,
            "admin-listen": self.admin_endpoint,
        }
        command = [*self.clock.make_command_prefix(), binary, self.role, *format_options(options)]
        self.process = await supervisor.start_process(self.name, usage_role or self.role, command)
        try:
            event = await self.process.wait_for_event("listening")
        finally:
            remove_libfaketime_files(self.process.pid)
        self.tunnel_endpoint, self.admin_endpoint = event["tunnel"], event["admin"]
