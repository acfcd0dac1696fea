"""Starts the scenario's filters and servers."""

from harness.clock import remove_libfaketime_files
from harness.host import get_binary
from harness.supervisor import Process, Supervisor, format_options
from runner.clock import NodeClock
from runner.keyrings import KeyringSource
from runner.placement import NodePlacement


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
        command = [*self.clock.fake_clock.make_command_prefix(), binary, self.role, *format_options(options)]
        self.process = await supervisor.start_process(self.name, usage_role or self.role, command)
        try:
            event = await self.process.wait_for_event("listening")
        finally:
            remove_libfaketime_files(self.process.pid)
        self.tunnel_endpoint, self.admin_endpoint = event["tunnel"], event["admin"]
