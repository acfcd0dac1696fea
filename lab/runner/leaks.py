"""Counts the SYNs that reached servers while healthy filters were in the path."""
import itertools
import math

from runner.outages import PROCESS_ACTIONS, list_faults, list_outages
from runner.results import Results
from runner.series import group_by_process

# A node rereads its keyring source once a second.
SOURCE_READ_DELAY_S = 1.5
# The unprotected intervals start this early, because machines' clocks differ slightly.
MARGIN_S = 0.02
# Nodes are sampled once a second.
MIN_SAMPLED_INTERVAL_S = 4
# The CPU time in which a server reads a full receive queue.
QUEUE_DRAIN_CPU_S = 0.01
# A filter on standby answers once the excess amounts to this long at its standby rate, or to this many SYNs.
STANDBY_ONSET_S = 0.05
STANDBY_ONSET_SYN_COUNT = 64
# An XDP filter answers for 60 s after its process last renewed the key lease, which it does every second.
MIN_FILTER_LEASE_S = 59


def _list_inserted_intervals(results: Results, filter_index: int) -> list[tuple[float, float]]:
    intervals = []
    start_s = math.inf
    removing_actions = {"remove", "destroy"}
    if results.scenario.has_tunnel_filters():
        removing_actions |= {"kill", "restart"}
    for event, applied_s in results.list_events():
        if ("filter", filter_index) in event.get_nodes():
            if event.action == "insert":
                start_s = min(start_s, applied_s)
            elif event.action in removing_actions:
                intervals.append((start_s, event.at_s))
                start_s = math.inf
    return [*intervals, (start_s, math.inf)]


def list_unprotected_intervals(results: Results) -> list[tuple[float, float]]:
    """When SYNs may reach servers, by the scenario's events alone: an ejected healthy filter is a leak."""
    fleet = results.scenario.fleet
    failover_s = fleet.failover_ms / 1000
    inserted = [_list_inserted_intervals(results, index) for index in range(fleet.filters)]
    outages = [outage for outage in list_outages(results) if outage.role == "filter"]

    def is_in_path(index: int, time_s: float) -> bool:
        is_down = any(outage.index == index and outage.start_s <= time_s < outage.end_s for outage in outages)
        return not is_down and any(start_s <= time_s < end_s for start_s, end_s in inserted[index])

    changes_s = {time_s for intervals in inserted for interval in intervals for time_s in interval}
    changes_s |= {time_s for outage in outages for time_s in (outage.start_s, outage.end_s)}
    boundaries_s = sorted(changes_s | {-math.inf, math.inf})
    intervals = [(time_s, time_s) for time_s in changes_s if time_s < math.inf]
    intervals += [
        (start_s, end_s)
        for start_s, end_s in itertools.pairwise(boundaries_s)
        if not any(is_in_path(index, start_s) for index in range(fleet.filters))
    ]
    # A filter that started without its keyring passes SYNs.
    restarts = list_faults(results, "restart")
    intervals += [
        (restart.start_s, fault.end_s + SOURCE_READ_DELAY_S)
        for fault, restart in itertools.product(list_faults(results, "stop_source"), restarts)
        if fault.role == restart.role == "filter"
        and fault.index == restart.index
        and fault.start_s <= restart.start_s < fault.end_s
    ]
    if results.scenario.is_in_kernel("filter"):
        intervals += [
            (fault.start_s + MIN_FILTER_LEASE_S, fault.end_s + SOURCE_READ_DELAY_S)
            for fault in list_faults(results, *PROCESS_ACTIONS)
            if fault.role == "filter" and fault.start_s + MIN_FILTER_LEASE_S < fault.end_s
        ]
    return [(start_s - MARGIN_S, end_s + failover_s) for start_s, end_s in intervals]


def has_protected_interval(results: Results) -> bool:
    """True if filters were in the path for long enough that every server must have two samples of it."""
    free_from_s = 0.0
    for start_s, end_s in sorted(
        [*list_unprotected_intervals(results), (results.scenario.duration_s, math.inf)]
    ):
        if start_s - free_from_s >= MIN_SAMPLED_INTERVAL_S:
            return True
        free_from_s = max(free_from_s, end_s)
    return False


def _compute_drain_time_s(results: Results, server_index: int) -> float:
    return max(
        (
            QUEUE_DRAIN_CPU_S / event.value
            for event in results.scenario.event
            if event.action == "limit_cpu" and event.value and ("server", server_index) in event.get_nodes()
        ),
        default=0,
    )


def _count_standby_allowance(results: Results) -> int:
    """Filters on standby may pass the players' SYNs, the start of each pulse, and floods below their rate."""
    scenario = results.scenario
    rate = scenario.fleet.standby_rate
    if rate is None:
        return 0
    allowance = float(results.clients.connections["syn_count"].sum())
    onset_count = scenario.fleet.filters * max(rate * STANDBY_ONSET_S, STANDBY_ONSET_SYN_COUNT)
    for flood in scenario.list_forged_floods():
        duration_s = flood.interval_s[1] - flood.interval_s[0]
        if flood.rate_pps < rate * scenario.fleet.filters:
            allowance += flood.rate_pps * duration_s
        allowance += onset_count * (math.ceil(duration_s / sum(flood.pulse_s)) if flood.pulse_s else 1)
    return math.ceil(allowance)


def count_leaked_syns(results: Results) -> int | None:
    """None if no two samples of a server lie within one protected interval."""
    failover_s = results.scenario.fleet.failover_ms / 1000
    unprotected = list_unprotected_intervals(results)
    pauses = [pause for pause in list_faults(results, "pause") if pause.role == "server"]
    increments = []
    for samples in group_by_process(results.get_node_samples("server")):
        # A resumed server first reads what was queued before the pause.
        excluded = unprotected + [
            (pause.start_s, pause.end_s + failover_s) for pause in pauses if pause.index == samples[0].index
        ]
        # A CPU-limited server needs longer to read what was queued before the change.
        drain_s = _compute_drain_time_s(results, samples[0].index)
        increments += [
            later.syns - earlier.syns
            for earlier, later in itertools.pairwise(samples)
            if not any(
                earlier.request_time_s < end_s + drain_s and start_s < later.time_s
                for start_s, end_s in excluded
            )
        ]
    return max(0, sum(increments) - _count_standby_allowance(results)) if increments else None
