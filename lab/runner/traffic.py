"""This machine's routers, client generator and flood generator."""
import asyncio
import dataclasses
import json
import math
from collections.abc import Callable
from pathlib import Path

from harness.errors import LabError
from harness.host import get_binary
from harness.processes import Message
from harness.supervisor import START_TIMEOUT_S, Process, Supervisor, format_options
from runner.clock import RunClock
from runner.dpdk_filter import MemifGateway
from runner.fleet import LocalFleet
from runner.placement import Machine
from runner.records import (
    CounterSample,
    FloodTotals,
    MachineRecord,
    PathChange,
    ServerGroup,
    flatten_counters,
)
from runner.scenario import Flood
from runner.schema import make_document

MIN_SESSION_RATE = 5000
# Precedes every connection, wherever t = 0 is put later.
EARLIEST_TIME_S = -1e9
# The clients' 10 s connect timeout and 30 s response timeout.
DRAIN_TIMEOUT_S = 40
MAX_FLOOD_LATENESS_S = 0.1  # as in lab/src/flood/pacer.hpp
# The links between the generators and their router never leave the machine, and no node sees them. They carry
# the largest bundles; the scenario's format applies between the router and the nodes.
EDGE_BUNDLE_SIZE = 65_000
EDGE_FORMAT_OPTIONS = {"packets-per-datagram": 4096, "bundle-size": EDGE_BUNDLE_SIZE}


class Traffic:
    """Does nothing on a machine without client workers."""

    def __init__(
        self,
        record: MachineRecord,
        machine: Machine,
        supervisor: Supervisor,
        clock: RunClock,
        directory: Path,
    ) -> None:
        self._record = record
        self._scenario = record.settings.scenario
        self._machine = machine
        self._supervisor = supervisor
        self._clock = clock
        self._directory = directory
        self._routers: list[Process] = []
        self._generators: dict[str, Process] = {}
        self._memif_gateway: MemifGateway | None = None
        self._edges: list[str] = []
        self._router_lock = asyncio.Lock()
        self._targets: dict[str, object] = {}
        self.handle_path_change: Callable[[int, bool], None] = lambda filter_index, is_in_path: None

    async def start(self, fleet: LocalFleet) -> None:
        if not self._machine.client_workers:
            return
        self._memif_gateway = fleet.memif_gateway
        servers = fleet.get_tunnel_endpoints("server")
        edges = self._edges = await self._start_router("router", self._machine.router_workers, servers)
        self._routers[0].handle_event = self._handle_router_event
        targets = self._targets = {"routers": edges}
        if self._scenario.has_probe("other_server"):
            other_edges = await self._start_router("other-server-router", 1, servers[1:] + servers[:1])
            targets["other_server_router"] = other_edges[0]
        if fleet.old_secret_filter:
            targets["old_secret_filter"] = fleet.old_secret_filter.tunnel_endpoint
        await self.command_routers("set_filters", endpoints=fleet.get_tunnel_endpoints("filter"))
        if self._machine.flood_workers:
            await self._start_flood(edges)
        await self._start_clients()

    async def open_sessions(self) -> None:
        if clients := self._generators.get("clients"):
            clients.send_command("open_sessions", **self._targets)
            await clients.wait_for_event("ready", self._get_session_timeout_s())
            for group in self._record.server_groups:
                group.time_s = EARLIEST_TIME_S

    def start_load(self) -> None:
        if self._memif_gateway:
            self._memif_gateway.start_flood(self._edges[0])
        for generator in self._generators.values():
            generator.send_command("start", monotonic_ns=self._clock.start_monotonic_ns)

    async def command_routers(self, command: str, **fields: object) -> None:
        async with self._router_lock:
            for router in self._routers:
                router.send_command(command, **fields)
            for router in self._routers:
                await router.wait_for_event("done")

    async def wait_until_finished(self) -> None:
        deadline_s = self._scenario.get_last_send_time_s() + DRAIN_TIMEOUT_S + self._get_session_timeout_s()
        for generator in self._generators.values():
            await generator.wait_for_event("finished", max(1, deadline_s - self._clock.get_time_s()))
            await generator.wait_for_exit()
        if self._memif_gateway:
            await self._clock.sleep_until(self._scenario.get_last_send_time_s() + MAX_FLOOD_LATENESS_S)

    def _get_session_timeout_s(self) -> float:
        """For opening every session, and again for the final request on each."""
        return START_TIMEOUT_S + self._scenario.sessions.count / MIN_SESSION_RATE

    def _write_plan(self, file_name: str, floods: list[Flood]) -> Path:
        path = self._directory / file_name
        plan = make_document(dataclasses.replace(self._scenario, flood=floods))
        path.write_text(json.dumps(plan, indent=1))
        return path

    async def _start_program(self, name: str, subcommand: str, options: dict[str, object]) -> Process:
        options = options | {
            "inventory-host": sorted(
                {machine.address for machine in self._record.settings.inventory.machine}
            ),
        }
        command = [get_binary("syntick-lab"), subcommand, *format_options(options)]
        return await self._supervisor.start_process(name, subcommand, command)

    async def _start_router(self, name: str, worker_count: int, servers: list[str]) -> list[str]:
        """Returns its edge endpoints."""
        machines = self._record.settings.inventory.machine
        # A filter's workers are loaded evenly if their count divides the router's number of source ports.
        filter_workers = max(machine.filter_workers for machine in machines)
        if self._scenario.lab.filters == "dpdk":
            filter_workers = 1  # a memif gateway has one socket for each filter
        port_count = filter_workers // math.gcd(filter_workers, worker_count)
        router = await self._start_program(
            name,
            "router",
            {
                "service": self._scenario.fleet.service_endpoints,
                "listen-address": self._machine.address,
                "workers": worker_count,
                "filter-ports": self._scenario.lab.router_ports or port_count,
                "filter-queues": filter_workers,
                "server-queues": max(machine.server_queues for machine in machines),
                "router-index": [item for item in machines if item.client_workers].index(self._machine),
                "round-interval-us": self._scenario.lab.router_round_us,
                "server-round-interval-us": self._scenario.lab.server_round_us,
                "packets-per-datagram": self._scenario.lab.packets_per_datagram,
                "bundle-size": self._scenario.lab.bundle_size,
                "datagrams-per-send": self._scenario.lab.datagrams_per_send,
                "client-bundle-size": EDGE_BUNDLE_SIZE,
                "spare-filters": self._scenario.fleet.spare_filters,
                "failover-ms": self._scenario.fleet.failover_ms,
                "hashes-ingress-port": str(self._scenario.fleet.hashes_ingress_port).lower(),
            },
        )
        self._routers.append(router)
        edges: list[str] = (await router.wait_for_event("listening"))["edges"]
        router.send_command("set_servers", endpoints=servers)
        await router.wait_for_event("done")
        return edges

    async def _start_flood(self, edges: list[str]) -> None:
        machines = [machine for machine in self._record.settings.inventory.machine if machine.flood_workers]
        # An entry that another program sends keeps its index.
        floods = [
            item if item.is_forged() and not self._scenario.is_memif_flood(item) else Flood("syn", (0, 0), 0)
            for item in self._scenario.flood
        ]
        flood = self._generators["flood"] = await self._start_program(
            "flood",
            "flood",
            {
                "plan": self._write_plan("flood-plan.json", floods),
                "router": edges,
                "workers": self._machine.flood_workers,
                "generator-index": machines.index(self._machine),
                "generator-count": len(machines),
                **EDGE_FORMAT_OPTIONS,
            },
        )
        flood.handle_event = self._handle_flood_event
        await flood.wait_for_event("listening")

    async def _start_clients(self) -> None:
        machines = self._record.settings.inventory.machine
        first_shard = sum(machine.client_workers for machine in machines[: machines.index(self._machine)])
        shard_count = sum(machine.client_workers for machine in machines)
        clients = self._generators["clients"] = await self._start_program(
            "clients",
            "clients",
            {
                "plan": self._write_plan("plan.json", self._scenario.flood),
                "output": self._directory,
                "listen": self._machine.address,
                "workers": self._machine.client_workers,
                "first-shard": first_shard,
                "shard-count": shard_count,
                **EDGE_FORMAT_OPTIONS,
            },
        )
        clients.handle_event = self._handle_client_event
        workers = (await clients.wait_for_event("listening"))["workers"]
        # Other machines' shards get only replies to forged packets here, which any worker can discard.
        endpoints = [workers[(shard - first_shard) % len(workers)] for shard in range(shard_count)]
        await self.command_routers("set_clients", endpoints=endpoints)

    def _handle_router_event(self, event: Message) -> None:
        if event["event"] == "error":
            raise LabError(f"the router refused a command: {event['message']}")
        time_s = self._clock.convert_monotonic_ns(event["monotonic_ns"])
        if event["event"] == "path":
            self._record.path_changes.append(PathChange(time_s, event["filter"], event["is_in_path"]))
            self.handle_path_change(event["filter"], event["is_in_path"])
            if self._memif_gateway:
                self._memif_gateway.set_in_path(event["filter"], event["is_in_path"])
        elif event["event"] == "servers":
            self._record.server_groups.append(ServerGroup(time_s, event["indexes"], event["hash_seed"]))
        elif event["event"] == "stats":
            self._record.router_samples.append(CounterSample(time_s, flatten_counters(event["counters"])))

    def _handle_flood_event(self, event: Message) -> None:
        if event["event"] in ("progress", "finished"):
            self._record_progress(self._generators["flood"], event, self._record.flood_samples)
            self._record.flood_totals = [
                FloodTotals(item["scheduled"], item["sent"]) for item in event["entries"]
            ]

    def _handle_client_event(self, event: Message) -> None:
        if event["event"] in ("progress", "finished"):
            self._record_progress(self._generators["clients"], event, self._record.client_samples)
        elif event["event"] == "completion" and "flood" in self._generators:
            self._generators["flood"].send_command(
                "replay", flood_index=event["flood_index"], packet=event["packet"]
            )

    def _record_progress(self, generator: Process, event: Message, samples: list[CounterSample]) -> None:
        if event["event"] == "finished":
            generator.is_exit_expected = True
            generator.read_cpu_seconds()
        time_s = event.get("time_s", self._clock.get_time_s())
        if time_s is not None:
            samples.append(CounterSample(time_s, flatten_counters(event)))
