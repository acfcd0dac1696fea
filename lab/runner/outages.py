"""When nodes were down, and which connections sent packets to them."""
import itertools
import math
from collections.abc import Iterator
from dataclasses import dataclass

import numpy

from runner.client_records import Mask, Records, is_within, select_filters
from runner.results import Results
from runner.scenario import Action, Role

# A packet that was sent this long before an event may still be in a queue when the event happens.
QUEUE_DELAY_S = 0.01
SYN_OFFSETS_S = (0, 1, 3, 7)
LOOKBACK_S = 3
PROCESS_ACTIONS: tuple[Action, ...] = ("kill", "restart", "pause")
ENDING_ACTIONS: dict[Action, tuple[Action, ...]] = {
    "kill": ("restart",),
    "destroy": (),
    "restart": ("restart",),
    "pause": ("resume", "restart"),
    "partition": ("heal",),
    "stop_source": ("start_source",),
}


@dataclass
class Fault:
    """From `action` until the event that undoes it. `applied_s` is when `action` had taken effect."""

    action: Action
    role: Role
    index: int
    start_s: float
    applied_s: float
    end_s: float


def list_faults(results: Results, *actions: Action) -> list[Fault]:
    faults = []
    events = results.list_events()
    for position, (event, applied_s) in enumerate(events):
        for node in event.get_nodes() if event.action in actions else []:
            end_times_s = (
                time_s
                for other, time_s in events[position:]
                if other.action in ENDING_ACTIONS[event.action] and node in other.get_nodes()
            )
            faults.append(Fault(event.action, *node, event.at_s, applied_s, next(end_times_s, math.inf)))
    return faults


def list_outages(results: Results) -> list[Fault]:
    """The faults that stop a node's packets. A Linux node's process is not in the data path."""
    faults = list_faults(results, "partition", "destroy", *PROCESS_ACTIONS)
    is_in_kernel = results.scenario.is_in_kernel
    return [fault for fault in faults if fault.action not in PROCESS_ACTIONS or not is_in_kernel(fault.role)]


def list_server_losses(results: Results) -> list[Fault]:
    """The faults that end a server's connections."""
    outages = (outage for outage in list_outages(results) if outage.role == "server")
    return [outage for outage in outages if outage.action in ("kill", "restart", "destroy")]


def list_paths(results: Results) -> Iterator[tuple[float, float, list[int]]]:
    """The intervals between one router's path changes, each with the filters that were in the path."""
    changes = max((machine.path_changes for machine in results.machines), key=len)
    path: set[int] = set()
    for change, end_s in zip(changes, [change.time_s for change in changes[1:]] + [math.inf]):
        (path.add if change.is_in_path else path.discard)(change.filter_index)
        yield change.time_s, end_s, sorted(path)


def _list_lossy_intervals(results: Results) -> Iterator[tuple[Mask, float, float]]:
    """Connections, and an interval in which their packets went to a node that was down."""
    failover_s = results.scenario.fleet.failover_ms / 1000
    outages = list_outages(results)
    server_outages = (outage for outage in outages if outage.role == "server")
    for (start_s, end_s), group in itertools.groupby(
        server_outages, lambda outage: (outage.start_s, outage.end_s)
    ):
        yield numpy.isin(results.server_indexes, [outage.index for outage in group]), start_s, end_s
    for outage, (path_start_s, path_end_s, path) in itertools.product(outages, list(list_paths(results))):
        # A router that takes longer than failover_ms earns no omission for the excess.
        start_s = max(outage.start_s, path_start_s)
        end_s = min(outage.end_s, path_end_s, max(outage.applied_s, path_start_s) + failover_s)
        if outage.role == "filter" and outage.index in path and start_s < end_s:
            positions = select_filters(results.clients.connections["tuple_hash"], len(path))
            yield positions == path.index(outage.index), start_s, end_s


def find_omitted_samples(results: Results) -> tuple[Mask, Mask]:
    """The connections and the requests whose latency is explained by a lost or reordered packet."""
    connections, requests, rows = (
        results.clients.connections,
        results.clients.requests,
        results.clients.request_rows,
    )
    is_connection_omitted, is_request_omitted = (
        connections["is_impaired"].copy(),
        requests["is_impaired"].copy(),
    )
    one_way_s = connections["rtt_s"] / 2
    for is_routed, start_s, end_s in _list_lossy_intervals(results):

        def is_lost(arrival_s: Records) -> Mask:
            return is_within(arrival_s, start_s - QUEUE_DELAY_S, end_s + QUEUE_DELAY_S)

        is_connection_omitted |= is_routed & is_lost(connections["completion_s"] + one_way_s)
        for syn_index, offset_s in enumerate(SYN_OFFSETS_S):
            was_sent = connections["syn_count"] > syn_index
            is_connection_omitted |= (
                is_routed & was_sent & is_lost(connections["first_syn_s"] + offset_s + one_way_s)
            )
        # A session sends each request, and an acknowledgement of each response.
        is_session_hit = numpy.zeros(len(connections), bool)
        for column in ("scheduled_s", "response_s"):
            is_session_hit[rows[is_routed[rows] & is_lost(requests[column] + one_way_s[rows])]] = True
        is_request_omitted |= (
            is_session_hit[rows]
            & (requests["response_s"] >= start_s)
            & (requests["scheduled_s"] <= end_s + LOOKBACK_S)
        )
    return is_connection_omitted, is_request_omitted


def find_killed_connections(results: Results) -> Mask:
    """The connections that a server had accepted before it was killed."""
    connections = results.clients.connections
    arrival_s = connections["completion_s"] + connections["rtt_s"] / 2
    is_killed = numpy.zeros(len(connections), bool)
    for outage in list_server_losses(results):
        rows = numpy.flatnonzero(results.server_indexes == outage.index)
        # With a lost acknowledgement, the client cannot tell; a completion that arrived in time counts.
        is_killed[rows] |= (arrival_s[rows] <= outage.applied_s) & (
            connections["end_s"][rows] >= outage.start_s
        )
    return is_killed
