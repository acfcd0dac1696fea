"""Estimates the CPU that a scenario needs on one machine, and derives worker counts from it."""
import math
from dataclasses import astuple, dataclass, replace

from runner.scenario import Flood, LabSettings, Scenario


@dataclass(frozen=True)
class RoleCpu:
    """A CPU cost of each role. `filter` and `server` are totals over their nodes."""

    flood: float = 0
    router: float = 0
    filter: float = 0
    clients: float = 0
    server: float = 0

    def __add__(self, other: "RoleCpu") -> "RoleCpu":
        return RoleCpu(*(left + right for left, right in zip(astuple(self), astuple(other))))

    def __mul__(self, factor: float) -> "RoleCpu":
        return RoleCpu(*(value * factor for value in astuple(self)))


@dataclass(frozen=True)
class WorkerCounts:
    per_filter: int
    router: int
    flood: int
    clients: int
    memif: int = 0


# Nanoseconds for each item, kernel included, on a loaded guest (journal/whole-system-speed.md).
FORGED_PACKET_NS = RoleCpu(flood=55, router=30)
TABLE_SOURCE_NS = RoleCpu(flood=60)  # the cache misses of a source other than "random"
FILTER_PASS_NS = RoleCpu(router=35, filter=40)
SERVER_PASS_NS = RoleCpu(router=80, server=70)
SERVER_LOOKUP_NS = RoleCpu(server=150)  # of a forged segment
FORGED_REPLY_NS = RoleCpu(router=20, clients=25)
CONNECTION_NS = RoleCpu(router=3000, filter=1500, clients=15_000, server=15_000)
REQUEST_NS = RoleCpu(router=700, filter=400, clients=4000, server=4000)
# Nanoseconds in each second for one node: its timers, its share of the flushes, and the runner's samples.
SERVER_NS = RoleCpu(router=1.5e6, server=9e6)
FILTER_NS = RoleCpu(router=1e8, filter=5e7)
# Nanoseconds for a send and its receive, in each direction between the router and a node.
FILTER_SEND_NS = RoleCpu(router=12_000, filter=10_000)
SERVER_SEND_NS = RoleCpu(router=14_000, server=12_000)
# A server gets few of the players' packets, so each takes a send and a wakeup, up to the router's flush rate.
PLAYER_SEND_NS = RoleCpu(router=14_000, clients=8000, server=30_000)
# Nanoseconds that a Linux node and its gateway add (journal/linux-nodes.md).
LINUX_FILTER_FRAME_NS = RoleCpu(filter=2000)
LINUX_SERVER_FRAME_NS = RoleCpu(server=5000)
LINUX_REQUEST_NS = RoleCpu(filter=4000, server=40_000)
MAX_PLAYER_SEND_RATE = 100_000
SENDS_PER_CONNECTION = 3
BOT_COST_SHARE = 0.5  # of a connection: it has half the packets
MAX_PACKETS_PER_SEND = 1000
MEAN_FORGED_PACKET_SIZE = 60

# Forged SYNs/s for one worker of a DPDK filter, with room for stalls (journal/one-filter.md).
DPDK_WORKER_RATE = 5_000_000
MAX_DPDK_WORKERS = 12
MEMIF_WORKER_RATE = 12_500_000  # frames forged and checked, at 55 ns each and 70% of the time
MIN_HOST_CORE_COUNT = 8  # for everything but the polling workers

# Workers are sized to be this busy, so that a core that slows down for a while builds no queue.
TARGET_UTILIZATION = 0.55
# Above this, queues overflow and attempts are lost (docs/performance.md).
MAX_UTILIZATION = 0.75
# Opening the sessions is the slowest part of a large run.
SESSIONS_PER_CLIENT_WORKER = 1_000_000
MIN_SERVER_CORE_SHARE = 1 / 8
# A filter that needs less shares the servers' cores instead of leaving its own mostly idle.
MIN_PINNED_FILTER_CORES = 0.3


def _count_packets_per_send(settings: LabSettings) -> float:
    packets_per_datagram = min(settings.packets_per_datagram, settings.bundle_size / MEAN_FORGED_PACKET_SIZE)
    return min(packets_per_datagram * settings.datagrams_per_send, MAX_PACKETS_PER_SEND)


def _estimate_packet_ns(flood: Flood, has_filter: bool, settings: LabSettings) -> RoleCpu:
    """A filter answers SYNs, drops malformed packets and SYN-ACKs, and passes the other kinds."""
    is_segment = flood.kind not in ("syn", "malformed", "syn_ack")
    packets_per_send, is_linux = _count_packets_per_send(settings), settings.nodes == "linux"
    cost_ns = FORGED_PACKET_NS
    if flood.source != "random":
        cost_ns += TABLE_SOURCE_NS
    if has_filter:
        cost_ns += FILTER_PASS_NS + FILTER_SEND_NS * (1 / packets_per_send) + LINUX_FILTER_FRAME_NS * is_linux
    if is_segment or not has_filter:
        cost_ns += SERVER_PASS_NS + SERVER_SEND_NS * (1 / packets_per_send) + LINUX_SERVER_FRAME_NS * is_linux
    if flood.kind == "syn":
        cost_ns += FORGED_REPLY_NS
    return cost_ns + SERVER_LOOKUP_NS if is_segment else cost_ns


def _count_filters_in_path(scenario: Scenario, time_s: float) -> int:
    inserted: set[int] = set()
    silent: set[int] = set()
    for event in (event for event in scenario.event if event.at_s <= time_s):
        indexes = {index for role, index in event.get_nodes() if role == "filter"}
        if event.action == "insert":
            inserted |= indexes
        elif event.action in ("remove", "kill", "destroy", "restart"):
            inserted -= indexes
        if event.action in ("pause", "partition"):
            silent |= indexes
        elif event.action in ("resume", "heal", "restart"):
            silent -= indexes
    return len(inserted - silent)


def _estimate_cores(scenario: Scenario, time_s: float) -> RoleCpu:
    """At `time_s`. `filter` is for one of the filters in the path."""
    filter_count = _count_filters_in_path(scenario, time_s)
    arrival_rate = [0, *(rate for start_s, rate in scenario.clients.arrival_rate if start_s <= time_s)][-1]
    floods = [flood for flood in scenario.flood if flood.interval_s[0] <= time_s < flood.interval_s[1]]
    arrival_rate += BOT_COST_SHARE * sum(flood.rate_pps for flood in floods if not flood.is_forged())
    request_rate = scenario.sessions.request_rate
    send_rate = min(SENDS_PER_CONNECTION * arrival_rate + request_rate, MAX_PLAYER_SEND_RATE)
    total_ns = CONNECTION_NS * arrival_rate + REQUEST_NS * request_rate + PLAYER_SEND_NS * send_rate
    total_ns += SERVER_NS * scenario.fleet.servers + FILTER_NS * filter_count
    if scenario.lab.nodes == "linux":
        total_ns += LINUX_REQUEST_NS * (SENDS_PER_CONNECTION * arrival_rate + request_rate)
    for flood in filter(Flood.is_forged, floods):
        total_ns += _estimate_packet_ns(flood, filter_count > 0, scenario.lab) * flood.rate_pps
    cores = total_ns * 1e-9
    return replace(cores, filter=cores.filter / filter_count if filter_count else 0)


def estimate_peak_cores(scenario: Scenario) -> RoleCpu:
    """The busiest moment of each role. `filter` is for one filter."""
    times_s = {
        0.0,
        *(flood.interval_s[0] for flood in scenario.flood),
        *(event.at_s for event in scenario.event),
        *(start_s for start_s, _ in scenario.clients.arrival_rate),
    }
    estimates = [astuple(_estimate_cores(scenario, time_s)) for time_s in times_s]
    return RoleCpu(*(max(role_estimates) for role_estimates in zip(*estimates)))


def _count_workers(scenario: Scenario, cores: RoleCpu, utilization: float) -> WorkerCounts:
    def divide_load(load: float) -> int:
        return max(1, math.ceil(load / utilization))

    settings = scenario.lab
    per_filter = settings.filter_workers or divide_load(cores.filter)
    router = divide_load(cores.router)
    if router > per_filter:
        # Each router worker then feeds one worker of each filter, which makes fewer and fuller sends.
        router += -router % per_filter
    session_cores = TARGET_UTILIZATION * scenario.sessions.count / SESSIONS_PER_CLIENT_WORKER
    return WorkerCounts(
        per_filter,
        settings.router_workers or router,
        (settings.flood_workers or divide_load(cores.flood)) if scenario.list_forged_floods() else 0,
        settings.client_workers or divide_load(max(cores.clients, session_cores)),
    )


def _count_occupied_cores(
    scenario: Scenario, cores: RoleCpu, counts: WorkerCounts, utilization: float, min_shared_count: float = 0
) -> float:
    pinned_count = counts.router + counts.flood + counts.clients
    shared_load = cores.server
    if cores.filter >= MIN_PINNED_FILTER_CORES:
        pinned_count += scenario.fleet.filters * counts.per_filter
    else:
        shared_load += scenario.fleet.filters * cores.filter
    return pinned_count + max(shared_load / utilization, min_shared_count)


def _split_memif_load(scenario: Scenario, max_worker_count: int) -> tuple[Scenario, int, int]:
    """The scenario without its memif floods, and the workers of each filter and of the memif gateway."""
    settings = scenario.lab
    floods = list(filter(scenario.is_memif_flood, scenario.flood))
    rate = replace(scenario, flood=floods).get_peak_flood_rate()
    per_filter = settings.filter_workers or max(1, min(math.ceil(rate / DPDK_WORKER_RATE), max_worker_count))
    other_floods = [flood for flood in scenario.flood if not scenario.is_memif_flood(flood)]
    rest = replace(scenario, flood=other_floods, lab=replace(settings, filters="xdp", filter_workers=1))
    # A filter worker makes two tasks, sending and receiving. Each memif worker gets three or four.
    task_count = 3 if 2 * rate > MEMIF_WORKER_RATE * per_filter else 4
    return rest, per_filter, settings.memif_workers or math.ceil(2 * per_filter / task_count)


def estimate_required_core_count(scenario: Scenario) -> int:
    """A latency criterion needs every worker at TARGET_UTILIZATION; the other criteria allow short queues."""
    if scenario.lab.filters == "dpdk":
        rest, per_filter, memif = _split_memif_load(scenario, MAX_DPDK_WORKERS)
        return per_filter + memif + math.ceil(math.fsum(astuple(estimate_peak_cores(rest))) / MAX_UTILIZATION)
    cores, criteria = estimate_peak_cores(scenario), scenario.pass_
    if criteria.max_handshake_excess_p99_ms is None and criteria.max_session_excess_p99_ms is None:
        total = replace(cores, filter=cores.filter * scenario.fleet.filters)
        return math.ceil(math.fsum(astuple(total)) / MAX_UTILIZATION)
    counts = _count_workers(scenario, cores, TARGET_UTILIZATION)
    return math.ceil(_count_occupied_cores(scenario, cores, counts, TARGET_UTILIZATION))


def compute_worker_counts(scenario: Scenario, core_count: int) -> WorkerCounts:
    """Loads all roles equally, as little above TARGET_UTILIZATION as fits. Counts in [lab] are kept."""
    if scenario.lab.filters == "dpdk":
        max_worker_count = min(MAX_DPDK_WORKERS, (core_count - MIN_HOST_CORE_COUNT) // 2)
        rest, per_filter, memif = _split_memif_load(scenario, max_worker_count)
        counts = compute_worker_counts(rest, max(1, core_count - per_filter - memif))
        return replace(counts, per_filter=per_filter, memif=memif)
    cores = estimate_peak_cores(scenario)
    utilization = TARGET_UTILIZATION
    while True:
        counts = _count_workers(scenario, cores, utilization)
        min_shared_count = MIN_SERVER_CORE_SHARE * core_count
        fits = _count_occupied_cores(scenario, cores, counts, utilization, min_shared_count) <= core_count
        if fits or counts == _count_workers(scenario, cores, math.inf):
            return counts
        utilization *= 1.02
