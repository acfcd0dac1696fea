"""Assembles a run's report, and prints its summary."""
import dataclasses
import json
import math
from dataclasses import dataclass
from pathlib import Path

import numpy

from runner.client_records import Mask, Records, has_happened
from runner.figures import Analysis, compute_quantile_ms, compute_share
from runner.judge import Judgement, judge_run
from runner.phases import Tail
from runner.records import Hardware, RunSettings
from runner.resources import Transport, measure_transport
from runner.results import Results
from runner.schema import make_document
from runner.series import compute_flood_rates, compute_node_rates, format_count
from runner.time_breakdown import list_breakdown_rows

PHASE_HEADING = "Phases (p99 / p99.9 / slowest, net of RTT, no sample omitted)"


@dataclass
class TimeSeries:
    """One value for each second from t = 0, by scheduled time. Exempt intervals are included."""

    flood_pps: list[float]
    filter_answered_pps: list[float]
    server_syns_pps: list[float]
    success: list[float | None]
    first_syn_success: list[float | None]
    handshake_excess_p99_ms: list[float | None]
    session_excess_p99_ms: list[float | None]


@dataclass
class Report(Judgement):
    settings: RunSettings
    transport: Transport
    hardware: dict[str, Hardware]
    per_second: TimeSeries
    counters: dict[str, dict[str, int]]


def _split_by_second(
    records: Records, is_selected: Mask, values: Records, second_count: int
) -> list[Records]:
    times_s = records["scheduled_s"][is_selected]
    order = numpy.argsort(times_s)
    boundaries = numpy.searchsorted(times_s[order], numpy.arange(1, second_count + 1))
    return numpy.split(values[is_selected][order], boundaries)[:second_count]


def _make_time_series(analysis: Analysis) -> TimeSeries:
    results = analysis.results
    connections, requests = results.clients.connections, results.clients.requests
    second_count = math.ceil(results.scenario.duration_s)
    edges_s = numpy.arange(second_count + 1.0)

    def compute_shares(mask: Mask) -> list[float | None]:
        return list(
            map(compute_share, _split_by_second(connections, analysis.is_attempt, mask, second_count))
        )

    def compute_p99s(records: Records, is_selected: Mask, excess_s: Records) -> list[float | None]:
        groups = _split_by_second(records, is_selected & has_happened(excess_s), excess_s, second_count)
        return [compute_quantile_ms(group, 0.99) for group in groups]

    flood_rates = [compute_flood_rates(machine, edges_s) for machine in results.machines]
    return TimeSeries(
        numpy.sum(flood_rates, axis=0).tolist(),
        compute_node_rates(
            results.get_node_samples("filter"), lambda sample: sample.syns_answered, edges_s
        ).tolist(),
        compute_node_rates(results.get_node_samples("server"), lambda sample: sample.syns, edges_s).tolist(),
        compute_shares(analysis.is_success),
        compute_shares(analysis.is_success & (connections["syn_count"] == 1)),
        compute_p99s(connections, analysis.is_attempt, analysis.handshake_excess_s),
        compute_p99s(requests, ~requests["is_final"], analysis.request_excess_s),
    )


def make_report(results: Results) -> Report:
    analysis = Analysis(results)
    counters = {
        "filter": results.sum_node_counters("filter"),
        "server": results.sum_node_counters("server"),
        "router": results.sum_router_counters(),
        "clients": results.sum_client_counters(),
        "flood": results.sum_flood_counters(),
        "memif": results.sum_memif_counters(),
    }
    return Report(
        **vars(judge_run(analysis)),
        settings=results.settings,
        transport=measure_transport(results),
        hardware={machine.name: machine.hardware for machine in results.machines},
        per_second=_make_time_series(analysis),
        counters={role: dict(values) for role, values in counters.items()},
    )


def write_json_report(report: Report, path: Path) -> None:
    document = dataclasses.asdict(report) | {"settings": make_document(report.settings)}
    path.write_text(json.dumps(document, indent=1, allow_nan=False) + "\n")


def format_optional(value: float | None, format_spec: str) -> str:
    return "n/a" if value is None else format(value, format_spec)


def _format_tail(tail: Tail) -> str:
    quantiles = " / ".join(
        format_optional(value, ",.0f") for value in (tail.p99_ms, tail.p999_ms, tail.slowest_ms)
    )
    return f"{quantiles} ms" + (f" ({tail.unanswered_count:,} unanswered)" if tail.unanswered_count else "")


def _format_undelivered(rate: float) -> str:
    return f", and the lab delivered {format_count(rate)}/s of them nowhere" if rate >= 1 else ""


def _format_screened(share: float | None) -> str:
    return "" if share is None else f"{share:.4%} of the forged ACKs and RSTs screened; "


def list_phase_figures(report: Report) -> dict[str, str]:
    return {
        phase.name: f"{format_count(phase.forged_syn_acks_pps)} of {format_count(phase.flood_pps)} forged "
        f"packets/s answered{_format_undelivered(phase.undelivered_pps)}; "
        f"{_format_screened(phase.screened_share)}"
        f"{format_optional(phase.success, '.4%')} within 3 s, worst second "
        f"{format_optional(phase.worst_window_success, '.4%')}; handshakes {_format_tail(phase.handshakes)}; "
        f"session requests {_format_tail(phase.session_requests)}"
        for phase in report.figures.phases
    }


def list_key_figures(report: Report) -> dict[str, str]:
    """The flood rate, and everything that must be read beside it."""
    figures, transport, settings = report.figures, report.transport, report.settings
    attempts, failures = figures.attempts, figures.failures
    rows = {
        "flood": f"{format_count(settings.scenario.get_peak_flood_rate())} packets/s at the peak; "
        f"filters answered up to {format_count(max(report.per_second.filter_answered_pps))} SYN/s",
        "transport": f"{transport.name}; packets per datagram: {transport.packets_per_datagram}; "
        f"datagrams per send: {format_optional(transport.router_datagrams_per_send, '.0f')} (to filters), "
        f"{format_optional(transport.filter_datagrams_per_send, '.0f')} (from them)",
        "answered within 3 s": f"{format_optional(attempts.success, '.4%')} of {attempts.count:,} attempts; "
        f"first SYN {format_optional(attempts.first_syn_success, '.4%')}; "
        f"worst second {format_optional(attempts.worst_window_success, '.4%')}",
    }
    if flood := figures.memif_flood:
        rows["flood on memif"] = (
            f"{format_count(flood.offered)} frames: {format_count(flood.answered)} answered by filters, "
            f"{format_count(flood.dropped_at_full_rings)} dropped at full rings (with "
            f"{flood.router_frames_dropped:,} of the router's frames), {format_count(flood.sent_to_servers)} "
            f"sent to the servers, {format_count(flood.undelivered)} that the lab could not deliver to them"
        )
        if flood.screened_share is not None:
            rows["screened"] = (
                f"{flood.screened_share:.4%} of the forged ACKs and RSTs in the filters' rings; "
                f"worst second {flood.worst_window_screened_share:.4%}"
            )
    if bots := figures.bots:
        rows["bots"] = (
            f"{bots.started:,} started, {bots.completed:,} completed a handshake, "
            f"{bots.reset_by_servers:,} were reset"
        )
    if settings.filter_capacity_pps:
        rows[
            "filter capacity"
        ] = f"{format_count(settings.filter_capacity_pps)} SYN/s, measured before the run"
    if attempts.exempt_count:
        rows[
            "exempt attempts"
        ] = f"{attempts.exempt_success:.4%} of {attempts.exempt_count:,} answered within 3 s"
    for name, latency in (("handshake", figures.handshake_excess), ("session", figures.session_excess)):
        if latency.sample_count:
            rows[f"{name} net of RTT"] = (
                f"p50 {latency.p50_ms:.2f} ms, p99 {latency.p99_ms:.2f} ms, p99.9 {latency.p999_ms:.2f} ms "
                f"({latency.sample_count:,} samples, {latency.omitted_count:,} omitted)"
            )
    apart = {
        "resets by full servers": failures.full_server_resets,
        "exact RST hits": failures.exact_rst_hits,
        "failures on killed servers": failures.on_killed_servers,
        "failures on exempt servers": failures.on_exempt_servers,
    }
    if any(apart.values()):
        rows["counted apart"] = ", ".join(f"{count:,} {name}" for name, count in apart.items() if count)
    if figures.established_sockets:
        rows["kernel sessions"] = f"at least {figures.established_sockets:,} established throughout"
    rows["peak cores"] = ", ".join(f"{role} {usage.peak_cores:.2f}" for role, usage in figures.usage.items())
    rows["peak memory (MiB)"] = ", ".join(
        f"{role} {usage.peak_resident_mib:,.0f}" for role, usage in figures.usage.items()
    )
    rows["hardware"] = "; ".join(
        sorted(
            {
                f"{hardware.cpu_model}, {hardware.usable_cores} usable cores, Linux {hardware.kernel}"
                for hardware in report.hardware.values()
            }
        )
    )
    rows["stolen CPU time"] = f"{max(figures.stolen_shares.values()):.1%} on the worst machine"
    return rows


def format_title(settings: RunSettings) -> str:
    lab = settings.scenario.lab
    notes = [] if settings.scale == 1 else [f"scaled by {settings.scale:g}"]
    if lab.nodes == "linux":
        notes.append("Linux nodes" if lab.servers == "syntick" else f"Linux nodes, {lab.servers} servers")
    if lab.filters == "dpdk":
        notes.append("DPDK filters on memif")
    return f"{settings.name} ({', '.join(notes)})" if notes else settings.name


def print_promises(report: Report) -> None:
    for name, promise in report.promises.items():
        print(f"{name}  {promise.verdict:<15}{promise.summary}")


def print_summary(report: Report) -> None:
    print()
    for name, text in list_key_figures(report).items():
        print(f"{name:<22}{text}")
    if report.figures.phases:
        print(f"\n{PHASE_HEADING}")
        for phase, text in zip(report.figures.phases, list_phase_figures(report).values()):
            print(f"{phase.name}: {text}")
            for name, row in list_breakdown_rows(phase.breakdown).items():
                print(f"    {name}: {row}")
    print()
    for note in report.settings.not_applicable:
        print(f"n/a     {note}")
    for check in report.checks:
        print(f"{'ok' if check.has_passed else 'FAILED':<8}{check.name}: {check.detail}")
    for reason in report.invalid_reasons:
        print(f"INVALID {reason}")
    print()
    print_promises(report)
    print(f"\n{format_title(report.settings)}: {report.verdict.upper()}", flush=True)
