"""DPDK filters, and the memif gateway that joins them to the router and floods them."""

import asyncio
import contextlib
import dataclasses
import json
import tempfile
from collections.abc import Callable
from pathlib import Path

from harness.admin import parse_endpoint
from harness.host import get_binary
from harness.namespace import Namespace
from harness.supervisor import Process, Supervisor, format_options
from harness.testbed import Testbed
from runner.admin_relay import AdminRelay
from runner.clock import NodeClock, RunClock
from runner.keyrings import KeyringSource
from runner.linux_node import NODE_MAC
from runner.memif_schedule import list_filter_paths, select_flood_share
from runner.nodes import Node
from runner.pinning import DpdkCpus
from runner.placement import Machine, NodePlacement
from runner.records import CounterSample, MachineRecord, flatten_counters
from runner.scenario import Scenario
from runner.schema import make_document


class DpdkFilter(Node):
    """It has no network device. `MemifGateway.start` sets its socket and its tunnel endpoint."""

    socket_path: Path
    host: Namespace | None = None

    def __init__(
        self,
        name: str,
        placement: NodePlacement,
        options: dict[str, object],
        clock: NodeClock,
        source: KeyringSource,
        scenario: Scenario,
        cpus: list[int],
    ) -> None:
        settings = scenario.lab
        options = options | {
            "ring-size": settings.ring_size,
            "steering": str(settings.flow_rules).lower(),
            "cpus": ",".join(map(str, cpus)) or None,
        }
        super().__init__(name, placement, options, clock, source)
        self._ring_size = settings.ring_size
        # libfaketime takes a global lock at each clock read, which the workers make for each batch.
        self.has_true_clock = (
            scenario.start_unix_time_s is None
            and not clock.offset_ms
            and all(event.action != "step_clock" or event.role != "filter" for event in scenario.event)
        )

    async def create_host(self, machine: Machine, resources: contextlib.ExitStack) -> Namespace:
        """A namespace in which the filter can reach the servers' feeds. It ends with `resources`."""
        self.host = resources.enter_context(Testbed()).create_namespace()
        self._relay = AdminRelay(self.host)
        self.admin_endpoint = await self._relay.start(machine, self.admin_endpoint, resources)
        return self.host

    async def start(self, supervisor: Supervisor, usage_role: str | None = None) -> None:
        port = (
            f"net_memif0,role=client,socket={self.socket_path},socket-abstract=no,mac={NODE_MAC},"
            f"rsize={self._ring_size.bit_length() - 1},zero-copy=yes"
        )
        endpoint = self._relay.daemon_endpoint if self.host else self.admin_endpoint
        command = self._make_command("syntick-dpdk", {"dpdk-port": port, "admin-listen": endpoint})
        if self.host:
            command = self.host.wrap_command(*command)
        self.admin_endpoint = (await self._start_process(supervisor, self.role, command))["admin"]


class MemifGateway:
    """It sends the floods of MEMIF_FLOOD_KINDS. The others take the router's way."""

    process: Process

    def __init__(self, record: MachineRecord, machine: Machine, clock: RunClock, cpus: DpdkCpus) -> None:
        self._record = record
        self._machine = machine
        self._clock = clock
        self._cpus = cpus
        self._stats_lock = asyncio.Lock()

    async def start(
        self, supervisor: Supervisor, resources: contextlib.ExitStack, filters: list[DpdkFilter]
    ) -> None:
        """Call before the filters start. The sockets end with `resources`."""
        # The output directory's path may be too long for a socket.
        directory = Path(resources.enter_context(tempfile.TemporaryDirectory(prefix="syntick-")))
        scenario = self._record.settings.scenario
        self._filter_indexes = [node.index for node in filters]
        floods = select_flood_share(scenario, set(self._filter_indexes))
        (directory / "plan.json").write_text(
            json.dumps(make_document(dataclasses.replace(scenario, flood=floods)))
        )
        for node in filters:
            node.socket_path = directory / node.name
        share = len(filters) / scenario.fleet.filters
        options = {
            "plan": directory / "plan.json",
            "socket": [node.socket_path for node in filters],
            "listen-address": self._machine.address,
            "port": [parse_endpoint(node.tunnel_endpoint)[1] for node in filters],
            "client-host": self._record.settings.inventory.list_client_hosts(),
            "filter-workers": self._machine.filter_workers,
            "flow-rules": str(scenario.lab.flow_rules).lower(),
            "workers": self._machine.memif_workers,
            "cpu": self._cpus.gateway,
            "round-interval-us": scenario.lab.router_round_us,
            "max-server-flood-rate": max(1, scenario.lab.max_server_flood_pps * share),
            "packets-per-datagram": scenario.lab.packets_per_datagram,
            "bundle-size": scenario.lab.bundle_size,
            "datagrams-per-send": scenario.lab.datagrams_per_send,
        }
        command = [get_binary("syntick-lab"), "memif-gateway", *format_options(options)]
        self.process = await supervisor.start_process("memif-gateway", "memif-gateway", command)
        for node, endpoint in zip(filters, (await self.process.wait_for_event("listening"))["tunnels"]):
            node.tunnel_endpoint = endpoint

    def start_flood(self, edge_endpoint: str | None) -> None:
        """Without a router on this machine, the flood that no filter takes is undelivered."""
        self.process.send_command("start", monotonic_ns=self._clock.start_monotonic_ns, edge=edge_endpoint)

    def set_in_path(self, filter_index: int, is_in_path: bool) -> None:
        if filter_index in self._filter_indexes:
            position = self._filter_indexes.index(filter_index)
            self.process.send_command("path", filter=position, is_in_path=is_in_path)

    async def follow_events(self, handle_path_change: Callable[[int, bool], None]) -> None:
        """For a machine without a router."""
        self.start_flood(None)
        previous_path: set[int] = set()
        for time_s, path in list_filter_paths(self._record.settings.scenario).items():
            if time_s:
                await self._clock.sleep_until(time_s)
            for index in path ^ previous_path:
                handle_path_change(index, index in path)
                self.set_in_path(index, index in path)
            previous_path = path

    async def take_sample(self) -> None:
        async with self._stats_lock:
            self.process.send_command("stats")
            event = await self.process.wait_for_event("stats")
        time_s = self._clock.convert_monotonic_ns(event["monotonic_ns"])
        self._record.memif_samples.append(CounterSample(time_s, flatten_counters(event["counters"])))
