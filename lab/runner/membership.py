"""What a server accepted after its `insert` or `remove` event."""
import math
from collections.abc import Iterator
from dataclasses import dataclass

from runner.client_records import Kind, is_within
from runner.results import Results
from runner.scenario import Event, Scenario

# A removed server accepts nothing from this long after the event. An inserted one has its share by then.
SETTLING_TIME_S = 2
SHARE_END_S = 7
MIN_SHARE = 0.5
# A sample is requested this long before an interval's end, so that it arrives within the interval.
SAMPLE_LEAD_S = 0.3


@dataclass
class Interval:
    """In which the accepts of server `index` are judged."""

    event: Event
    index: int
    start_s: float
    end_s: float


@dataclass
class Accepts:
    """`equal_share` is the attempts in the same time, divided by the number of active servers."""

    count: int
    equal_share: float


def list_intervals(scenario: Scenario) -> Iterator[Interval]:
    events = scenario.list_membership_events()
    destructions = [event for event in scenario.event if event.action == "destroy"]
    for position, event in enumerate(events):
        for node in event.get_nodes():
            end_times_s = [other.at_s for other in events[position + 1:] if node in other.get_nodes()]
            end_times_s += [other.at_s for other in destructions if node in other.get_nodes()]
            share_end_s = event.at_s + SHARE_END_S if event.action == "insert" else math.inf
            end_s = min(scenario.duration_s, share_end_s, *end_times_s)
            if event.at_s + SETTLING_TIME_S < end_s - SAMPLE_LEAD_S:
                yield Interval(event, node[1], event.at_s + SETTLING_TIME_S, end_s)


def list_sample_times(scenario: Scenario) -> set[float]:
    intervals = list_intervals(scenario)
    return {time_s for item in intervals for time_s in (item.start_s, item.end_s - SAMPLE_LEAD_S)}


def count_accepts(results: Results, interval: Interval) -> Accepts | None:
    """None without two samples of one process in the interval."""
    is_linux = results.scenario.lab.nodes == "linux"
    samples = [
        sample
        for sample in results.get_node_samples("server")
        if sample.index == interval.index and sample.is_host == is_linux
        and interval.start_s <= sample.request_time_s and sample.time_s <= interval.end_s
    ]
    samples = [sample for sample in samples if sample.pid == samples[0].pid]
    if len(samples) < 2:
        return None
    first, last = samples[0], samples[-1]
    connections = results.clients.connections
    times_s = connections["first_syn_s"][connections["kind"] == Kind.ATTEMPT]
    times_s = times_s[is_within(times_s, first.time_s, last.request_time_s)]
    accept_count = last.connections_accepted - first.connections_accepted
    if results.scenario.list_bot_floods():
        accept_count = min(accept_count, last.connections_with_data - first.connections_with_data)
    return Accepts(
        accept_count,
        sum(
            int(is_within(times_s, start_s, end_s).sum()) / server_count
            for start_s, end_s, server_count in results.scenario.list_server_counts()
        ),
    )
