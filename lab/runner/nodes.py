"""Starts the scenario's filters and servers."""

from harness.clock import remove_libfaketime_files
from harness.host import get_binary
from harness.processes import Message
from harness.supervisor import Process, Supervisor, format_options
from runner.clock import NodeClock
from runner.keyrings import KeyringSource
from runner.placement import NodePlacement


class Node:
    """A filter or server of this machine. It keeps its ports, clock and keyring source across restarts."""

    process: Process
    has_daemon = True
    has_true_clock = False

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
        command = self._make_command(
            "syntick" if self.role == "filter" else "syntick-lab",
            {"tunnel-listen": self.tunnel_endpoint, "admin-listen": self.admin_endpoint},
        )
        event = await self._start_process(supervisor, usage_role or self.role, command)
        self.tunnel_endpoint, self.admin_endpoint = event["tunnel"], event["admin"]

    async def destroy(self) -> None:
        await self.process.kill()

    def _make_command(self, program: str, options: dict[str, object]) -> list[str]:
        arguments = format_options(self._options | options | {"keyring": self.source.path})
        prefix = [] if self.has_true_clock else self.clock.fake_clock.make_command_prefix()
        return [*prefix, get_binary(program), self.role, *arguments]

    async def _start_process(self, supervisor: Supervisor, usage_role: str, command: list[str]) -> Message:
        """Returns its `listening` event."""
        self.process = await supervisor.start_process(self.name, usage_role, command)
        try:
            return await self.process.wait_for_event("listening")
        finally:
            remove_libfaketime_files(self.process.pid)
