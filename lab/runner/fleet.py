"""This machine's share of the filters and servers."""
import asyncio
import contextlib
import ipaddress
import os
import time
from collections.abc import Iterable

from harness.admin import Status, fetch_status_async
from harness.errors import LabError
from harness.supervisor import START_TIMEOUT_S, Supervisor
from harness.testbed import Testbed
from runner.clock import NodeClock, RunClock
from runner.dpdk_filter import DpdkFilter, MemifGateway
from runner.keyrings import MasterKeyring
from runner.linux_node import LinuxNode
from runner.nodes import Node
from runner.peer_network import PeerNetwork, get_peer_address
from runner.pinning import DpdkCpus
from runner.placement import Machine, NodePlacement, place_nodes
from runner.records import MachineRecord, NodeSample, NodeTotals, flatten_counters
from runner.scenario import Event, Role

# Bounds the work between two turns of the event loop, which also keeps the timeline.
MAX_CONCURRENT_OPERATIONS = 16
MIN_OWNER_CAPACITY = 10_000
SYN_OUTCOMES = (
    "syn_answered", "shed", "no_keyring", "standby", "small_mss", "mss_too_small", "source_limited",
    "blocked_source",
)


def _get_feed_endpoint(server_index: int) -> str:
    """Of a simulated server. Peers need distinct addresses, and the process id's 22 bits keep runs apart."""
    high_bits, low_bits = divmod(os.getpid(), 1 << 11)
    return f"{ipaddress.IPv4Address('127.128.0.0') + (high_bits << 12 | server_index)}:{12_000 + low_bits}"


def _find_problem(status: Status) -> str | None:
    if not status.get("ready"):
        return "; ".join(status.get("problems", [])) or "no answer"
    if (screening := status.get("screening")) and screening["state"] == "incomplete":
        return f"its directory is incomplete: {'; '.join(screening['problems'])}"
    # A server whose XDP program cannot attach stays ready, but is not what the run is meant to measure.
    xdp = status.get("xdp", {})
    return f"XDP is inactive: {xdp.get('problem')}" if xdp.get("enabled") and not xdp["active"] else None


class LocalFleet:
    def __init__(
        self,
        record: MachineRecord,
        machine: Machine,
        supervisor: Supervisor,
        clock: RunClock,
        master: MasterKeyring,
        dpdk_cpus: DpdkCpus,
    ) -> None:
        self._record = record
        self._scenario = record.settings.scenario
        self._machine = machine
        self._supervisor = supervisor
        self._clock = clock
        self._master = master
        self._dpdk_cpus = dpdk_cpus
        self._placements = place_nodes(record.settings.inventory)
        self._semaphore = asyncio.Semaphore(MAX_CONCURRENT_OPERATIONS)
        self._totals_by_pid: dict[int, NodeTotals] = {}
        self.nodes = {
            (placement.role, placement.index): self._make_fleet_node(placement)
            for placement in self._placements
            if placement.machine_name == machine.name
        }
        self.linux_nodes = [node for node in self.nodes.values() if isinstance(node, LinuxNode)]
        self._peer_network: PeerNetwork | None = None
        self._dpdk_filters = [node for node in self.nodes.values() if isinstance(node, DpdkFilter)]
        self.memif_gateway = MemifGateway(record, machine, clock, dpdk_cpus) if self._dpdk_filters else None
        self.old_secret_filter: Node | None = None
        if machine.client_workers and self._scenario.has_probe("old_secret"):
            any_port = machine.format_endpoint(0)
            placement = NodePlacement("filter", 0, machine.name, any_port, any_port)
            self.old_secret_filter = self._make_node("old-secret-filter", placement, 0, is_clock_cached=True)

    async def start(self, resources: contextlib.ExitStack) -> None:
        """Returns once the nodes of every machine are ready. Linux hosts end with `resources`."""
        if self._scenario.has_peers() and self.nodes:
            node_count = self._scenario.fleet.servers + self._scenario.fleet.filters
            self._peer_network = PeerNetwork(resources.enter_context(Testbed()), node_count)
            if len(self.nodes) < node_count:
                await self._peer_network.start_trunk(self._supervisor, self._record.settings, self._machine)
        # One at a time, because each takes the lock that all network configuration on this machine waits for.
        for node in self.linux_nodes:
            await node.start_host(self._supervisor, resources)
            if self._peer_network:
                self._peer_network.connect_server(self._get_peer_index(node.role, node.index), node.host)
        for dpdk_filter in self._dpdk_filters:
            if self._peer_network:
                host = await dpdk_filter.create_host(self._machine, resources)
                self._peer_network.connect_server(self._get_peer_index("filter", dpdk_filter.index), host)
        if self.memif_gateway:
            await self.memif_gateway.start(self._supervisor, resources, self._dpdk_filters)
        start_time = time.monotonic()
        await self.start_nodes(self.nodes.values())
        self._record.node_start_s = time.monotonic() - start_time
        endpoints = [self._locate_node(placement).admin_endpoint for placement in self._placements]
        if self.old_secret_filter:
            await self.old_secret_filter.start(self._supervisor, "old_secret_filter")
            endpoints.append(self.old_secret_filter.admin_endpoint)
        deadline = max(time.time() + START_TIMEOUT_S + len(self.linux_nodes) / 4, self._clock.start_time)
        for endpoint in endpoints:
            while reason := _find_problem(await fetch_status_async(endpoint)):
                if time.time() > deadline:
                    raise LabError(f"the node with admin address {endpoint} did not become ready: {reason}")
                await asyncio.sleep(0.1)
        self._record.node_wait_s = time.monotonic() - start_time - self._record.node_start_s

    async def start_nodes(self, nodes: Iterable[Node]) -> None:
        async def start_node(node: Node) -> None:
            async with self._semaphore:
                await node.start(self._supervisor)

        await asyncio.gather(*map(start_node, nodes))

    async def set_peers_partitioned(self, event: Event, is_partitioned: bool) -> None:
        if self._peer_network:
            indexes = [self._get_peer_index(*node) for node in event.get_nodes()]
            await asyncio.to_thread(self._peer_network.set_partitioned, indexes, is_partitioned)

    def list_spare_filters(self) -> list[Node]:
        first_index = self._scenario.fleet.filters - self._scenario.fleet.spare_filters
        return [node for node in self.nodes.values() if node.role == "filter" and node.index >= first_index]

    def select_nodes(self, event: Event) -> list[Node]:
        return [self.nodes[key] for key in event.get_nodes() if key in self.nodes]

    def get_tunnel_endpoints(self, role: Role) -> list[str]:
        """Of every machine's nodes, by index."""
        return [self._locate_node(item).tunnel_endpoint for item in self._placements if item.role == role]

    def update_clocks(self) -> None:
        """Call after the run clock's start time has changed."""
        nodes = filter(None, [*self.nodes.values(), self.old_secret_filter])
        for clock in [self._master.clock, *(node.clock for node in nodes)]:
            clock.set_offset(clock.offset_ms)

    async def sample_nodes(self, nodes: Iterable[Node] | None = None) -> None:
        nodes = list(self.nodes.values() if nodes is None else nodes)
        await asyncio.gather(
            *([self.memif_gateway.take_sample()] if self.memif_gateway else []),
            *(self._sample_daemon(node) for node in nodes if node.has_daemon),
            *(self._sample_host(node) for node in nodes if isinstance(node, LinuxNode)),
        )

    async def _sample_daemon(self, node: Node) -> None:
        async with self._semaphore:
            process = node.process
            request_time_s = self._clock.get_time_s()
            is_reachable = process.is_running() and not process.is_paused
            status = await fetch_status_async(node.admin_endpoint) if is_reachable else {}
        if not status or process is not node.process:
            return
        counters = flatten_counters(status["counters"])
        sample = self._record_sample(node, process.pid, request_time_s, counters)
        sample.is_ready, sample.resident_bytes = status["ready"], status["resident_bytes"]
        if not isinstance(node, LinuxNode):
            sample.syns = int(sum(counters.get(f"packets.{outcome}", 0) for outcome in SYN_OUTCOMES))
            sample.syns_answered = int(counters.get("packets.syn_answered", 0))
            sample.connections_accepted = int(counters.get("connections_accepted", 0))
            sample.connections_with_data = int(counters.get("connections_with_data", 0))

    async def _sample_host(self, node: LinuxNode) -> None:
        """Its packets are counted on its link, because it also answers them without a daemon."""
        request_time_s = self._clock.get_time_s()
        if counters := await node.read_host_counters():
            sample = self._record_sample(node, node.gateway.pid, request_time_s, counters)
            sample.is_host = True
            sample.connections_accepted = int(counters.get("application.accepted", 0))
            refused_count = counters.get("application.refused", 0)  # before their data could tell
            sample.connections_with_data = int(counters.get("application.with_data", 0) + refused_count)
            sample.syns = int(counters["gateway.syns_to_node"])
            sample.syns_answered = int(counters["gateway.syn_acks_from_node"])
            sample.established_count = int(counters.get("kernel.CurrEstab", 0))

    def _record_sample(
        self, node: Node, pid: int, request_time_s: float, counters: dict[str, float]
    ) -> NodeSample:
        """Stores `counters` as the totals of `pid`, and returns a new sample whose values are still zero."""
        if pid not in self._totals_by_pid:
            self._totals_by_pid[pid] = NodeTotals(node.role, node.index, {})
            self._record.node_totals.append(self._totals_by_pid[pid])
        self._totals_by_pid[pid].counters = counters
        sample = NodeSample(node.role, node.index, pid, request_time_s, self._clock.get_time_s())
        self._record.node_samples.append(sample)
        return sample

    def _get_peer_index(self, role: Role, index: int) -> int:
        """On the peer network, the filters follow the servers."""
        return index if role == "server" else self._scenario.fleet.servers + index

    def _locate_node(self, placement: NodePlacement) -> Node | NodePlacement:
        return self.nodes.get((placement.role, placement.index), placement)

    def _make_fleet_node(self, placement: NodePlacement) -> Node:
        key = (placement.role, placement.index)
        has_fractional_step = any(
            event.action == "step_clock" and event.at_s % 1 and key in event.get_nodes()
            for event in self._scenario.event
        )
        offset_ms = self._scenario.fleet.get_clock_offset_ms(*key)
        name, is_linux = f"{placement.role}-{placement.index}", self._scenario.is_in_kernel(placement.role)
        is_dpdk = placement.role == "filter" and self._scenario.lab.filters == "dpdk"
        return self._make_node(name, placement, offset_ms, not has_fractional_step, is_linux, is_dpdk)

    def _make_simulated_peer_options(self, placement: NodePlacement) -> dict[str, object]:
        if placement.role == "filter":
            return {"peer": [*map(_get_feed_endpoint, range(self._scenario.fleet.servers))]}
        return {
            "feed-listen": _get_feed_endpoint(placement.index),
            "owners-file": self._master.directory / "owners",
            "owners-capacity": MIN_OWNER_CAPACITY + round(self._scenario.estimate_connection_count()),
            "server-index": placement.index,
        }

    def _make_node(
        self,
        name: str,
        placement: NodePlacement,
        offset_ms: float,
        is_clock_cached: bool,
        is_linux: bool = False,
        is_dpdk: bool = False,
    ) -> Node:
        fleet, settings = self._scenario.fleet, self._record.settings
        options: dict[str, object] = {"service": fleet.service_endpoints}
        if self._scenario.has_peers() and (is_linux or is_dpdk):
            options["peer"] = [*map(get_peer_address, range(fleet.servers))]
        elif self._scenario.has_simulated_peers() and name != "old-secret-filter":
            options |= self._make_simulated_peer_options(placement)
        if placement.role == "filter":
            options |= {
                "workers": None if is_linux else self._machine.filter_workers,
                "standby-rate": fleet.standby_rate,
                "standby-hold-s": fleet.standby_hold_s,
                "max-reply-rate": fleet.max_reply_rate,
                "max-unproven-reply-rate": fleet.max_unproven_reply_rate,
                "max-source-connection-rate": fleet.max_source_connection_rate,
            }
            if fleet.proven_sources:
                options["proven-sources"] = path = self._master.directory / f"{name}.sources"
                path.write_text("\n".join(fleet.proven_sources))
        elif is_linux:
            options |= {
                "syn-cookies": fleet.syn_cookies,
                "xdp": "true" if self._scenario.lab.servers == "xdp" else None,
                "directory-size-mib": fleet.directory_size_mib,
            }
        else:
            options |= {"app": "game", "max-connections": fleet.max_connections}
        clock = NodeClock(self._master.directory / f"{name}.clock", self._clock, offset_ms, is_clock_cached)
        source = self._master.make_source(name)
        if is_linux:
            return LinuxNode(name, placement, options, clock, source, settings, self._machine)
        if is_dpdk:
            return DpdkFilter(name, placement, options, clock, source, self._scenario, self._dpdk_cpus.filter)
        options["tunnel-peer"] = sorted({machine.address for machine in settings.inventory.machine})
        options["datagrams-per-send"] = self._scenario.lab.datagrams_per_send
        return Node(name, placement, options, clock, source)
