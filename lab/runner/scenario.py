"""The scenario format (docs/lab.md): keys, types and defaults."""
import math
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Annotated, Any, Literal

from runner.schema import Range

Role = Literal["filter", "server"]
ROLES: tuple[Role, ...] = ("filter", "server")
Stack = Literal["windows", "linux", "apple", "freebsd", "mss_only"]
RotationStep = Literal["initial", "stage", "activate", "retire", "purge"]
Action = Literal[
    "insert",
    "remove",
    "kill",
    "destroy",
    "pause",
    "resume",
    "restart",
    "limit_cpu",
    "step_clock",
    "partition",
    "heal",
    "stage_secret",
    "activate_secret",
    "retire_secret",
    "purge_secret",
    "stop_source",
    "start_source",
    "rotate",
    "rotate_emergency",
    "rehash",
]
NodeKind = Literal["simulated", "linux"]
FilterKind = Literal["xdp", "dpdk"]
ServerKind = Literal["syntick", "xdp", "stock"]
ProbeMode = Literal[
    "delay_completion", "drop_first_segment", "other_server", "reuse_tuple", "wrong_tuple", "old_secret"
]

Count = Annotated[int, Range(0)]
PositiveCount = Annotated[int, Range(1)]
NonNegative = Annotated[float, Range(0)]
Probability = Annotated[float, Range(0, 1)]
Interval = tuple[NonNegative, NonNegative]
NOT_EMPTY = Range(1)
SOURCE_RATE_RANGE = Range(0.001, 100_000)  # as the filter accepts
FloodKind = Literal["syn", "replay", "ack", "rst", "malformed", "syn_ack", "idle_connection"]
MEMIF_FLOOD_KINDS: tuple[FloodKind, ...] = ("syn", "ack", "rst", "syn_ack")
# pass.max_server_core_increase compares the first flood with this long before it.
CPU_BASELINE_S = 4
# Leaves room for connections that outlive their clients.
TRANSIENT_CONNECTION_FACTOR = 1.5


def default_to(value: Any) -> Any:
    """A dataclass default that is a copy of the list or dict `value`."""
    return field(default_factory=value.copy)


@dataclass
class Fleet:
    servers: Annotated[int, Range(1, 4096)] = 1
    filters: Annotated[int, Range(0, 64)] = 1
    spare_filters: Count = 0
    service_endpoints: Annotated[list[str], NOT_EMPTY] = default_to(["192.0.2.1:443", "[2001:db8::1]:443"])
    server_clock_offsets_ms: list[float] = default_to([0])
    filter_clock_offsets_ms: list[float] = default_to([0])
    max_connections: PositiveCount | None = None
    syn_cookies: Literal["auto", "always"] | None = None
    peers: bool | None = None
    directory_size_mib: PositiveCount | None = None
    hashes_ingress_port: bool = False
    failover_ms: PositiveCount = 300
    standby_rate: PositiveCount | None = None
    standby_hold_s: PositiveCount | None = None
    max_reply_rate: PositiveCount | None = None
    max_unproven_reply_rate: PositiveCount | None = None
    max_source_connection_rate: Annotated[float, SOURCE_RATE_RANGE] | None = None
    proven_sources: list[str] = default_to([])

    def get_node_count(self, role: Role) -> int:
        return self.servers if role == "server" else self.filters

    def get_clock_offset_ms(self, role: Role, index: int) -> float:
        offsets = self.server_clock_offsets_ms if role == "server" else self.filter_clock_offsets_ms
        return offsets[index % len(offsets)] if offsets else 0


@dataclass
class Clients:
    arrival_rate: list[tuple[NonNegative, NonNegative]] = default_to([])
    burst_size: Annotated[float, Range(1)] = 4
    source_prefixes: Annotated[list[str], NOT_EMPTY] = default_to(["240.0.0.0/5", "2001:db8:1000::/36"])
    source_count: PositiveCount = 1_000_000
    source_zipf: NonNegative = 0.8
    ipv6_fraction: Probability = 0.1
    stack_mix: dict[Stack, NonNegative] = default_to(
        {"windows": 60, "linux": 20, "apple": 14, "freebsd": 5, "mss_only": 1}
    )
    mss_mix: Annotated[list[tuple[Annotated[int, Range(1, 65535)], NonNegative]], NOT_EMPTY] = default_to(
        [(1460, 60), (1452, 12), (1440, 10), (1400, 8), (1360, 6), (1220, 4)]
    )
    rtt_ms: Annotated[list[tuple[Probability, NonNegative]], NOT_EMPTY] = default_to(
        [(0, 5), (0.5, 35), (0.9, 110), (0.99, 220), (1, 300)]
    )
    loss: Probability = 0
    reorder: Probability = 0
    duplicate: Probability = 0
    request_segments: Annotated[list[PositiveCount], NOT_EMPTY] = default_to([64, 200])
    response_bytes: PositiveCount = 300
    lifetime_s: NonNegative = 1


@dataclass
class Sessions:
    count: Count = 0
    request_rate: NonNegative = 0
    message_bytes: PositiveCount = 64
    request_zipf: NonNegative = 0.8


@dataclass
class Flood:
    kind: FloodKind
    interval_s: Interval
    rate_pps: NonNegative
    pulse_s: Interval | None = None
    layout: Literal["client_mix", "no_options", "unusual_options", "ip_options", "payload"] = "client_mix"
    source: Literal["random", "client_addresses", "session_tuples"] = "random"
    source_prefixes: list[str] | None = None
    tuple_count: PositiveCount | None = None
    capacity_multiple: NonNegative | None = None
    sent_twice: bool = False
    idle_duration_s: NonNegative | None = None

    def is_forged(self) -> bool:
        return self.kind != "idle_connection"

    def count_scheduled(self) -> float:
        """Packets, or the mean number of bots."""
        on_s, off_s = self.pulse_s or (1, 0)
        period_count, remainder_s = divmod(self.interval_s[1] - self.interval_s[0], on_s + off_s)
        return self.rate_pps * (period_count * on_s + min(remainder_s, on_s))


@dataclass
class Probe:
    mode: ProbeMode
    interval_s: Interval
    count: Count
    expected: Literal["accept", "reject", "report"]
    delay_s: NonNegative = 0


@dataclass
class Event:
    at_s: NonNegative
    action: Action
    role: Role | None = None
    index_range: tuple[Count, Count] | None = None
    value: float | None = None
    expected_step: RotationStep | None = None

    def get_nodes(self) -> list[tuple[Role, int]]:
        if self.role is None or self.index_range is None:
            return []
        return [(self.role, index) for index in range(self.index_range[0], self.index_range[1] + 1)]

    def format_label(self) -> str:
        label: str = self.action
        if self.index_range is not None:
            first, last = self.index_range
            label += f" {self.role} {first}" if first == last else f" {self.role}s {first}-{last}"
        return label if self.value is None else f"{label} ({self.value:.10g})"


@dataclass
class Phase:
    name: str
    interval_s: Interval


@dataclass
class PassCriteria:
    min_success: Probability = 0.99
    min_window_success: Probability | None = None
    min_first_syn_success: Probability | None = None
    max_handshake_excess_p99_ms: NonNegative | None = None
    max_session_excess_p99_ms: NonNegative | None = None
    max_broken_sessions: Count = 0
    max_half_accepted: Count = 0
    max_forged_accept_log2: Annotated[float, Range(-128, 0)] = -24
    external_connections: Count = 0
    exempt_intervals_s: list[Interval] = default_to([])
    exempt_servers: list[Count] = default_to([])
    exempt_new_sources: bool = False
    min_handshakes_in_flight: Count | None = None
    min_refused_attempts: Count | None = None
    min_answered_capacity: Probability | None = None
    min_flood_answered: Probability | None = None
    min_flood_screened: Probability | None = None
    min_killed_sessions_reset: Probability | None = None
    require_forged_timeouts: bool = False
    max_filter_cores: NonNegative | None = None
    max_filter_memory_mib: NonNegative | None = None
    max_server_core_increase: NonNegative | None = None


@dataclass
class LabSettings:
    """Settings that are None follow from the load and the usable cores."""

    nodes: NodeKind = "simulated"
    servers: ServerKind = "syntick"
    filters: FilterKind = "xdp"
    packets_per_datagram: Annotated[int, Range(1, 1000)] = 1
    bundle_size: Annotated[int, Range(1472, 65507)] = 1472
    datagrams_per_send: Annotated[int, Range(1, 128)] = 128
    router_ports: PositiveCount | None = None
    filter_workers: PositiveCount | None = None
    router_workers: PositiveCount | None = None
    flood_workers: PositiveCount | None = None
    client_workers: PositiveCount | None = None
    router_round_us: Annotated[int, Range(1, 100_000)] = 250
    server_round_us: Annotated[int, Range(1, 100_000)] | None = None
    trunk_round_us: Annotated[int, Range(1, 100_000)] = 1000
    pin_workers: bool | None = None
    memif_workers: PositiveCount | None = None
    ring_size: Literal[256, 512, 1024, 2048, 4096, 8192, 16384] = 8192
    flow_rules: bool = True
    max_server_flood_pps: PositiveCount = 100_000


@dataclass
class Scenario:
    duration_s: Annotated[float, Range(0.1, 3000)]
    description: str = ""
    seed: Count = 1
    start_unix_time_s: NonNegative | None = None
    peak_flood_pps: NonNegative | None = None
    fleet: Fleet = field(default_factory=Fleet)
    clients: Clients = field(default_factory=Clients)
    sessions: Sessions = field(default_factory=Sessions)
    flood: list[Flood] = default_to([])
    probe: list[Probe] = default_to([])
    event: list[Event] = default_to([])
    phase: list[Phase] = default_to([])
    pass_: PassCriteria = field(default_factory=PassCriteria)
    lab: LabSettings = field(default_factory=LabSettings)

    def has_peers(self) -> bool:
        return self.lab.nodes == "linux" and self.lab.servers != "stock" and self.fleet.peers is not False

    def has_simulated_peers(self) -> bool:
        return self.lab.nodes == "simulated" and bool(self.fleet.peers)

    def estimate_connection_count(self) -> float:
        """The most that the servers have at once, generously."""
        arrival_count = self.get_peak_arrival_rate() * (self.clients.lifetime_s + 1)
        bot_count = sum(
            min(flood.count_scheduled(), flood.rate_pps * ((flood.idle_duration_s or 0) + 1))
            + flood.count_scheduled() * self.clients.loss  # whose reset is lost
            for flood in self.list_bot_floods()
        )
        transient_count = arrival_count + bot_count + sum(probe.count for probe in self.probe)
        return self.sessions.count + TRANSIENT_CONNECTION_FACTOR * transient_count

    def list_membership_events(self) -> list[Event]:
        """The joins and drains of servers."""
        return [item for item in self.event if item.role == "server" and item.action in ("insert", "remove")]

    def list_server_counts(self) -> Iterator[tuple[float, float, int]]:
        """Intervals with their number of active servers, or 1. They follow the events, not the router."""
        start_s, removed_nodes = 0.0, set[tuple[Role, int]]()
        for event in self.list_membership_events():
            yield start_s, event.at_s, max(1, self.fleet.servers - len(removed_nodes))
            start_s = event.at_s
            update = removed_nodes.update if event.action == "remove" else removed_nodes.difference_update
            update(event.get_nodes())
        yield start_s, math.inf, max(1, self.fleet.servers - len(removed_nodes))

    def has_probe(self, mode: ProbeMode) -> bool:
        return any(probe.mode == mode for probe in self.probe)

    def is_in_kernel(self, role: Role) -> bool:
        """Whether the nodes of `role` are Linux hosts, whose packets do not depend on their process."""
        return self.lab.nodes == "linux" and (role == "server" or self.lab.filters == "xdp")

    def has_tunnel_filters(self) -> bool:
        return self.lab.nodes == "simulated" and self.lab.filters != "dpdk"

    def is_memif_flood(self, flood: Flood) -> bool:
        return self.lab.filters == "dpdk" and flood.kind in MEMIF_FLOOD_KINDS

    def list_forged_floods(self) -> list[Flood]:
        return list(filter(Flood.is_forged, self.flood))

    def list_bot_floods(self) -> list[Flood]:
        return [flood for flood in self.flood if not flood.is_forged()]

    def get_peak_flood_rate(self) -> float:
        """Of forged packets."""
        floods = self.list_forged_floods()
        rates = (
            sum(other.rate_pps for other in floods if other.interval_s[0] <= start < other.interval_s[1])
            for start in (flood.interval_s[0] for flood in floods)
        )
        return max(rates, default=0)

    def set_peak_flood_rate(self, rate: float) -> None:
        """Keeps the ratios of the forged entries. Their peak must be positive."""
        factor = rate / self.get_peak_flood_rate()
        for flood in self.list_forged_floods():
            flood.rate_pps *= factor

    def get_first_sample_time_s(self) -> float:
        """Negative if the baseline of the servers' CPU starts before t = 0."""
        has_baseline = self.pass_.max_server_core_increase is not None and self.flood
        return min(0, self.flood[0].interval_s[0] - CPU_BASELINE_S) if has_baseline else 0

    def get_peak_arrival_rate(self) -> float:
        return max((rate for _, rate in self.clients.arrival_rate), default=0)

    def get_expected_attempt_count(self) -> float:
        steps = self.clients.arrival_rate
        ends = [min(start, self.duration_s) for start, _ in steps[1:]] + [self.duration_s]
        return sum(rate * max(0, end - start) for (start, rate), end in zip(steps, ends))

    def get_last_send_time_s(self) -> float:
        """When the last scheduled packet is due. Floods and held completions may outlast duration_s."""
        return max(
            [
                self.duration_s,
                *(flood.interval_s[1] for flood in self.flood),
                *(probe.interval_s[1] + probe.delay_s for probe in self.probe),
            ]
        )
