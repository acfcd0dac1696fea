"""Where the time of one phase went: the processes' CPU time, and the steps of the attempts."""

import dataclasses
from dataclasses import dataclass

import numpy

from runner.client_records import Records, has_happened, is_within
from runner.figures import compute_quantile_ms
from runner.records import CpuTimeSample, CpuTimes
from runner.results import Results
from runner.scenario import Phase
from runner.series import compute_counter_rates, compute_rates, format_count

SLOWEST_SHARE = 0.01
CLUSTER_WINDOW_S = 0.1
MEMIF_ACTIVITIES = {"sending": "send_ns", "receiving": "receive_ns", "stalled": "stall_ns"}


@dataclass
class Spread:
    lowest: float
    median: float
    p90: float
    highest: float


@dataclass
class SlowestAttempts:
    """Shares of the slowest 1%: by their longest step, and the largest share with something in common."""

    by_longest_step: dict[str, float]
    repeated_syn: float
    on_one_server: float
    within_100_ms: float


@dataclass
class TimeBreakdown:
    # Cores by role: in user space, in the kernel, and runnable without a CPU.
    cores: dict[str, list[float]]
    memif_cores: dict[str, float]
    # The median and the p99 of each step of an attempt, net of RTT.
    steps_ms: dict[str, tuple[float | None, float | None]]
    server_p99_ms: Spread | None
    filter_worker_pps: Spread | None
    slowest: SlowestAttempts | None


def _compute_spread(values: list[float]) -> Spread | None:
    return Spread(*map(float, numpy.quantile(values, (0, 0.5, 0.9, 1)))) if any(values) else None


def _measure_cores(samples: list[CpuTimeSample], phase: Phase) -> dict[str, tuple[float, ...]]:
    def compute_cores(role: str, name: str) -> float:
        points = [(sample.time_s, getattr(sample.times.get(role, CpuTimes()), name)) for sample in samples]
        return max(0, float(compute_rates(points, numpy.array(phase.interval_s, float))[0]))

    roles = sorted({role for sample in samples for role in sample.times})
    names = [item.name for item in dataclasses.fields(CpuTimes)]
    return {role: tuple(compute_cores(role, name) for name in names) for role in roles}


def _describe_slowest(
    attempts: Records, servers: Records, steps_s: dict[str, Records], excess_s: Records
) -> SlowestAttempts | None:
    count = int(SLOWEST_SHARE * len(attempts))
    if not count:
        return None
    rows = numpy.argsort(excess_s)[-count:]
    longest_steps = numpy.argmax([step_s[rows] for step_s in steps_s.values()], axis=0)
    return SlowestAttempts(
        {name: float((longest_steps == index).mean()) for index, name in enumerate(steps_s)},
        float((attempts["syn_count"][rows] > 1).mean()),
        float(numpy.bincount(servers[rows]).max() / count),
        float(numpy.bincount((attempts["scheduled_s"][rows] / CLUSTER_WINDOW_S).astype(int)).max() / count),
    )


def measure_time_breakdown(results: Results, is_attempt: Records, phase: Phase) -> TimeBreakdown:
    connections, edges_s = results.clients.connections, numpy.array(phase.interval_s, float)
    is_selected = is_attempt & is_within(connections["scheduled_s"], *phase.interval_s)
    is_selected &= has_happened(connections["response_s"])
    attempts, servers = connections[is_selected], results.server_indexes[is_selected]
    steps_s = {
        "late start": attempts["first_syn_s"] - attempts["scheduled_s"],
        "SYN to SYN-ACK": attempts["syn_ack_s"] - attempts["first_syn_s"] - attempts["rtt_s"],
        "ACK to response": attempts["response_s"] - attempts["syn_ack_s"] - attempts["rtt_s"],
    }
    excess_s = numpy.sum(list(steps_s.values()), axis=0)

    def compute_memif_rate(name: str) -> float:
        return float(compute_counter_rates(results.memif_samples, name, edges_s)[0])

    cores: dict[str, list[float]] = {}
    for machine in results.machines:
        for role, values in _measure_cores(machine.cpu_time_samples, phase).items():
            cores[role] = numpy.add(values, cores.get(role, 0)).tolist()
    worker_count = results.settings.inventory.machine[0].filter_workers
    return TimeBreakdown(
        cores,
        {name: rate / 1e9 for name, key in MEMIF_ACTIVITIES.items() if (rate := compute_memif_rate(key))},
        {name: (compute_quantile_ms(s, 0.5), compute_quantile_ms(s, 0.99)) for name, s in steps_s.items()},
        _compute_spread(
            [compute_quantile_ms(excess_s[servers == index], 0.99) or 0 for index in numpy.unique(servers)]
        ),
        _compute_spread([compute_memif_rate(f"flood_replies.{index}") for index in range(worker_count)]),
        _describe_slowest(attempts, servers, steps_s, excess_s),
    )


def list_breakdown_rows(breakdown: TimeBreakdown) -> dict[str, str]:
    rows = {
        "cores (user/kernel/waiting for a CPU)": ", ".join(
            f"{role} {'/'.join(f'{value:.2f}' for value in values)}"
            for role, values in breakdown.cores.items()
            if max(values) >= 0.01
        ),
        "cores of the memif workers": ", ".join(
            f"{name} {cores:.2f}" for name, cores in breakdown.memif_cores.items()
        ),
        "steps (median/p99)": ", ".join(
            f"{name} {median_ms:.1f}/{p99_ms:.1f} ms"
            for name, (median_ms, p99_ms) in breakdown.steps_ms.items()
            if median_ms is not None
        ),
    }
    if spread := breakdown.server_p99_ms:
        values = "/".join(f"{value:.1f}" for value in dataclasses.astuple(spread))
        rows["p99 by server (best/median/90%/worst)"] = f"{values} ms"
    if spread := breakdown.filter_worker_pps:
        values = "/".join(map(format_count, dataclasses.astuple(spread)))
        rows["replies by filter worker (least/median/90%/most)"] = f"{values} per second"
    if slowest := breakdown.slowest:
        steps = ", ".join(f"{name} {share:.0%}" for name, share in slowest.by_longest_step.items())
        rows["slowest 1%"] = (
            f"longest step: {steps}; {slowest.repeated_syn:.0%} repeated a SYN, "
            f"{slowest.on_one_server:.0%} on one server, {slowest.within_100_ms:.0%} within the same 100 ms"
        )
    return {name: text for name, text in rows.items() if text}
