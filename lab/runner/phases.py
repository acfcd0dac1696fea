"""The figures of each named interval of a scenario. No sample is omitted or exempt."""
import math
from dataclasses import dataclass

import numpy

from runner.client_records import Records, has_happened, is_within
from runner.figures import Analysis, compute_quantile_ms, compute_share, compute_worst_window_share
from runner.memif_flood import compute_screened_share
from runner.resources import measure_usage
from runner.scenario import Phase
from runner.series import compute_counter_rates, compute_flood_rates
from runner.time_breakdown import TimeBreakdown, measure_time_breakdown


@dataclass
class Tail:
    """Response times net of the path's round trips, of the requests that were answered."""

    count: int
    unanswered_count: int
    p50_ms: float | None
    p99_ms: float | None
    p999_ms: float | None
    slowest_ms: float | None


@dataclass
class PhaseFigures:
    name: str
    flood_pps: float
    forged_syn_acks_pps: float
    undelivered_pps: float
    screened_share: float | None
    success: float | None
    worst_window_success: float | None
    retransmitted_syn_share: float | None
    handshakes: Tail
    session_requests: Tail
    mean_cores: dict[str, float]
    breakdown: TimeBreakdown


def _summarize_tail(excess_s: Records) -> Tail:
    samples = excess_s[has_happened(excess_s)]
    quantiles_ms = (compute_quantile_ms(samples, quantile) for quantile in (0.5, 0.99, 0.999, 1))
    return Tail(len(excess_s), len(excess_s) - len(samples), *quantiles_ms)


def measure_phase(analysis: Analysis, phase: Phase) -> PhaseFigures:
    results, (start_s, end_s) = analysis.results, phase.interval_s
    clients, edges_s = results.clients, numpy.array([start_s, end_s], float)
    is_selected = analysis.is_attempt & is_within(clients.connections["scheduled_s"], start_s, end_s)
    attempts, is_success = clients.connections[is_selected], analysis.is_success[is_selected]
    is_request_selected = is_within(clients.requests["scheduled_s"], start_s, end_s)
    requests = clients.requests[is_request_selected]
    request_rtts_s = clients.connections["rtt_s"][clients.request_rows[is_request_selected]]
    usage = measure_usage(results, math.floor(start_s), math.ceil(end_s))

    def compute_memif_rate(name: str) -> float:
        return float(compute_counter_rates(results.memif_samples, name, edges_s)[0])

    return PhaseFigures(
        phase.name,
        sum(compute_flood_rates(item, edges_s)[0] for item in results.machines),
        sum(
            compute_counter_rates(item.client_samples, "forged_syn_acks", edges_s)[0]
            for item in results.machines
        )
        + compute_memif_rate("flood_replies"),
        compute_memif_rate("flood_unfiltered")
        - compute_memif_rate("flood_unfiltered_sent")
        + compute_memif_rate("flood_passed_undelivered"),
        compute_screened_share(compute_memif_rate("segments_sent"), compute_memif_rate("segments_passed")),
        compute_share(is_success),
        compute_worst_window_share(attempts["scheduled_s"], is_success),
        compute_share(attempts["syn_count"] > 1),
        _summarize_tail(attempts["response_s"] - attempts["scheduled_s"] - 2 * attempts["rtt_s"]),
        _summarize_tail(requests["response_s"] - requests["scheduled_s"] - request_rtts_s),
        {role: item.mean_cores for role, item in usage.items()},
        measure_time_breakdown(results, analysis.is_attempt, phase),
    )
