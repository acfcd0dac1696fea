"""Judges a run from what the router machine observed."""

from collections.abc import Callable

import numpy as np

from harness.processes import Message
from linux.attempts import MIN_GENERATED_SHARE, Records, summarize_attempts
from linux.checks import MIN_SUCCESS_SHARE
from linux.results import Results
from linux.sessions import SessionSummary
from linux.testbed import FloodSummary
from overlay.exchange import FloodSamples
from overlay.settings import Phase, Share
from runner.series import Floats, compute_rates

# `syntick status` measures an offset to within half of a round trip.
CLOCK_TOLERANCE_S = 0.1


class Observations:
    """Each message has a `run_time_s`. The attributes without a value are set by the end of the run."""

    flood_samples: FloodSamples
    attempts: Records
    sessions: SessionSummary
    requests: list[tuple[float, float]]  # of the timed sessions: run time and delay, in seconds
    rotation_exit_codes: list[int | None]

    def __init__(self) -> None:
        self.statuses: list[Message] = []
        self.watch_events: list[Message] = []
        self.rotation_events: list[Message] = []
        self.bfd_failure_counts: list[int] = []  # of each phase


def compute_flood_rates(samples: FloodSamples, start_s: int, end_s: int) -> tuple[Floats, Floats]:
    """Return the frames sent and the SYN-ACKs received in each second."""
    edges_s = np.arange(start_s, end_s + 1, dtype=float)

    def sum_rates(get_total: Callable[[Message], int]) -> Floats:
        return sum((compute_rates([(report["run_time_s"], get_total(report)) for report in reports], edges_s)
                    for reports in samples.values()), np.zeros(end_s - start_s))

    return (sum_rates(lambda report: int(report["packets_sent"])),
            sum_rates(lambda report: int(report["replies"]["syn_ack"])))


def _check_faults(results: Results, phase: Phase, statuses: list[Message]) -> None:
    unreachable_count, spread_s, step_s = 0, 0.0, 0.0
    old_offsets_s: dict[str, float] = {}
    for status in statuses:
        nodes = status["nodes"]
        unreachable_count = max(unreachable_count,
                                sum(node["role"] == "filter" and not node["reachable"] for node in nodes))
        offsets_s = {node["name"]: node["clock_offset_ms"] / 1000 for node in nodes
                     if node["clock_offset_ms"] is not None}
        spread_s = max(spread_s, float(np.ptp([*offsets_s.values()] or [0])))
        step_s = max([step_s, *(abs(offset_s - old_offsets_s.get(name, offset_s))
                                for name, offset_s in offsets_s.items())])
        old_offsets_s |= offsets_s
    is_observed = (unreachable_count >= phase.unreachable_filters
                   and spread_s + CLOCK_TOLERANCE_S >= phase.clock_spread_s
                   and step_s + CLOCK_TOLERANCE_S >= phase.clock_step_s)
    results.add_check("faults observed", is_observed,
                      f"{unreachable_count} filters unreachable; clocks up to {spread_s:.2f} s apart, "
                      f"and stepped by up to {step_s:.2f} s", failure_verdict="invalid")


def _check_flood(results: Results, samples: FloodSamples, min_rate: float, start_s: int, end_s: int) -> None:
    sent_rates, reply_rates = compute_flood_rates(samples, start_s, end_s)
    results.add_check("flood", sent_rates.mean() >= min_rate,
                      f"{sent_rates.mean():,.0f} frames/s from the filter machines' own sources",
                      is_speed=True, failure_verdict="invalid")
    results.add_check("replies", reply_rates.mean() >= min(min_rate, MIN_GENERATED_SHARE * sent_rates.mean()),
                      f"{reply_rates.mean():,.0f} SYN-ACKs/s back; {reply_rates.min():,.0f} in the worst "
                      "second", is_speed=True)


def _check_clients(results: Results, records: Records, request_delays_s: list[float]) -> None:
    attempts = summarize_attempts(records)
    results.add_check("schedule", attempts.is_on_schedule(),
                      f"{attempts.started_share:.1%} of the connections started on time",
                      is_speed=True, failure_verdict="invalid")
    results.add_check("connections", attempts.success_share >= MIN_SUCCESS_SHARE,
                      f"{attempts}, slowest {1000 * records['end_delay_s'].max():,.0f} ms", is_speed=True)
    results.add_check("errors", not attempts.failures, f"{sum(attempts.failures.values())} connections")
    results.add_check("session requests", bool(request_delays_s),
                      f"{len(request_delays_s):,}; slowest {1000 * max(request_delays_s, default=0):,.0f} ms")


def _check_whole_run(results: Results, share: Share, observations: Observations) -> None:
    results.add_check("sessions", not observations.sessions.errors, observations.sessions)
    results.add_check("rotations", all(code == 0 for code in observations.rotation_exit_codes),
                      f"exit statuses {observations.rotation_exit_codes}")
    for machine in share.inventory.list_machines("filter"):
        reports = observations.flood_samples.get(machine.name)
        if not reports:
            results.add_check(machine.name, False, "its flood never started", failure_verdict="invalid")
            continue
        flood = FloodSummary.parse_event(reports[-1])
        results.add_check(f"{machine.name}, flood", flood.sent_share >= MIN_GENERATED_SHARE,
                          f"{flood}, until {reports[-1]['run_time_s']:.0f} s", is_speed=True,
                          failure_verdict="invalid")
        results.add_check(f"{machine.name}, replies", not flood.wrong_count, f"{flood.wrong_count} wrong")


def judge_run(share: Share, observations: Observations) -> Results:
    results = Results()
    attempt_times_s = observations.attempts["scheduled_ns"] / 1e9 - share.start_time
    for index, (phase, start_s, end_s) in enumerate(share.scenario.list_intervals()):
        def select_events(events: list[Message]) -> list[Message]:
            return [event for event in events if start_s <= event["run_time_s"] < end_s]

        results.start_stage(phase.name, f"{start_s} to {end_s} s")
        for event in select_events(observations.rotation_events + observations.watch_events):
            results.print_progress(f"{event['run_time_s']:.1f} s: {event['event']} "
                                   f"{event.get('node', '')} {event.get('reason', '')}".rstrip())
        results.print_progress(f"BFD sessions went down {observations.bfd_failure_counts[index]} times")
        _check_faults(results, phase, select_events(observations.statuses))
        _check_flood(results, observations.flood_samples, share.scenario.min_flood_rate, start_s, end_s)
        is_selected = (start_s <= attempt_times_s) & (attempt_times_s < end_s)
        _check_clients(results, observations.attempts[is_selected],
                       [delay_s for time_s, delay_s in observations.requests if start_s <= time_s < end_s])
    results.start_stage("whole run", "sessions, rotations and each flood")
    _check_whole_run(results, share, observations)
    return results
