"""Turns sampled totals into rates."""
import collections
from collections.abc import Callable, Iterable

import numpy
from numpy.typing import NDArray

from runner.records import CounterSample, MachineRecord, NodeSample

Floats = NDArray[numpy.float64]


def group_by_process(samples: Iterable[NodeSample]) -> list[list[NodeSample]]:
    groups = collections.defaultdict(list)
    for sample in samples:
        groups[sample.role, sample.index, sample.pid].append(sample)
    return [sorted(group, key=lambda sample: sample.request_time_s) for group in groups.values()]


def compute_rates(points: list[tuple[float, float]], edges_s: Floats) -> Floats:
    """The mean rate between consecutive `edges_s` of a total that was sampled as (time_s, value) `points`."""
    if not points:
        return numpy.zeros(len(edges_s) - 1)
    times_s, totals = zip(*points)
    return numpy.asarray(numpy.diff(numpy.interp(edges_s, times_s, totals)) / numpy.diff(edges_s))


def compute_counter_rates(samples: list[CounterSample], name: str, edges_s: Floats) -> Floats:
    points = [(sample.time_s, sample.counters.get(name, 0)) for sample in samples]
    return compute_rates(points if points and points[0][0] <= 0 else [(0, 0), *points], edges_s)


def compute_flood_rates(machine: MachineRecord, edges_s: Floats) -> Floats:
    memif_rates = compute_counter_rates(machine.memif_samples, "flood_offered", edges_s)
    return compute_counter_rates(machine.flood_samples, "packets_sent", edges_s) + memif_rates


def compute_node_rates(
    samples: Iterable[NodeSample], get_total: Callable[[NodeSample], int], edges_s: Floats
) -> Floats:
    rates = numpy.zeros(len(edges_s) - 1)
    for group in group_by_process(samples):
        rates += compute_rates([(sample.time_s, get_total(sample)) for sample in group], edges_s)
    return rates


def format_count(value: float) -> str:
    for unit, suffix in ((1e9, " G"), (1e6, " M"), (1e3, " k")):
        if value >= 0.9995 * unit:
            return f"{value / unit:.3g}{suffix}"
    return f"{value:.0f}"
