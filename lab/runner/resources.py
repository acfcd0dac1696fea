"""The CPU, memory and transport figures of a run."""
import itertools
from dataclasses import dataclass

import numpy

from runner.results import Results
from runner.scenario import CPU_BASELINE_S
from runner.series import compute_rates, group_by_process


@dataclass
class Usage:
    """Cores are user plus kernel time, receive threads included. The peak is that of a whole second."""

    mean_cores: float
    peak_cores: float
    peak_resident_mib: float


@dataclass
class Transport:
    name: str
    packets_per_datagram: int
    max_datagrams_per_send: int
    router_datagrams_per_send: float | None
    filter_datagrams_per_send: float | None


def measure_usage(results: Results, start_s: int, end_s: int) -> dict[str, Usage]:
    edges_s = numpy.arange(start_s, end_s + 1.0)
    sample_lists = [machine.usage_samples for machine in results.machines if machine.usage_samples]
    usage = {}
    for role in sorted({role for samples in sample_lists for role in samples[-1].cpu_seconds}):
        cores = numpy.sum(
            [
                compute_rates(
                    [(sample.time_s, sample.cpu_seconds.get(role, 0)) for sample in samples], edges_s
                )
                for samples in sample_lists
            ],
            axis=0,
        )
        resident_bytes = sum(
            max(sample.resident_bytes.get(role, 0) for sample in samples) for samples in sample_lists
        )
        usage[role] = Usage(float(cores.mean()), float(cores.max()), resident_bytes / 2**20)
    return usage


def measure_server_core_increase(results: Results) -> float | None:
    """The servers' mean cores during the first flood entry, minus those before it. Gateways are left out."""
    scenario = results.scenario
    start_s, end_s = scenario.flood[0].interval_s if scenario.flood else (0, 0)
    edges_s = numpy.array([start_s - CPU_BASELINE_S, start_s, min(end_s, scenario.duration_s)], float)
    if edges_s[0] < scenario.get_first_sample_time_s() or edges_s[2] <= start_s:
        return None
    cores = numpy.zeros(2)
    for machine, role in itertools.product(results.machines, ("server", "application")):
        points = [(sample.time_s, sample.cpu_seconds.get(role, 0)) for sample in machine.usage_samples]
        cores += compute_rates(points, edges_s)
    return float(cores[1] - cores[0])


def count_established_sockets(results: Results) -> int:
    """The sum over the Linux servers of the fewest that each had during the run, without the feeds."""
    samples = results.get_node_samples("server")
    groups = group_by_process(item for item in samples if 0 <= item.time_s <= results.scenario.duration_s)
    fleet = results.scenario.fleet
    subscriber_count = 0 if results.scenario.is_in_kernel("filter") else fleet.filters
    feed_count = results.scenario.has_peers() * fleet.servers * (2 * (fleet.servers - 1) + subscriber_count)
    return max(0, sum(min(sample.established_count for sample in group) for group in groups) - feed_count)


def measure_transport(results: Results) -> Transport:
    router, filters = results.sum_router_counters(), results.sum_node_counters("filter")
    machine_count = len(results.settings.inventory.machine)
    name = "UDP tunnel on loopback" if machine_count == 1 else f"UDP tunnel between {machine_count} machines"
    lab = results.scenario.lab
    if lab.nodes == "linux":
        nodes = "node" if lab.filters == "xdp" else "server"
        name = f"one frame per packet on each {nodes}'s veth, {name}"
    if lab.filters == "dpdk":
        rules = "emulated RSS and flow rules" if lab.flow_rules else "emulated RSS, no flow rules"
        name = f"one frame per packet on each filter's memif (no card; {rules}), {name}"
    return Transport(
        name,
        results.scenario.lab.packets_per_datagram,
        results.scenario.lab.datagrams_per_send,
        router["datagrams_to_filters"] / router["sends_to_filters"] if router["sends_to_filters"] else None,
        filters["tunnel_datagrams_sent"] / filters["tunnel_sends"] if filters["tunnel_sends"] else None,
    )


def measure_memory_growth(results: Results) -> tuple[int, int]:
    """The SYNs that nodes answered once warm, and the largest growth of a filter's memory meanwhile."""
    syn_count = growth_bytes = 0
    for samples in group_by_process(results.get_node_samples("filter")):
        # Buffers become resident on first use, so the first tenth of the SYNs is left out.
        warm = next(sample for sample in samples if sample.syns_answered >= samples[-1].syns_answered / 10)
        syn_count += samples[-1].syns_answered - warm.syns_answered
        growth_bytes = max(growth_bytes, samples[-1].resident_bytes - warm.resident_bytes)
    return syn_count, growth_bytes
