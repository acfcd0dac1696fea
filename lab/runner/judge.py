"""Applies the pass criteria to a run, and gives a verdict on each promise."""
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Literal

import numpy

from runner.figures import (
    Analysis,
    Attempts,
    Bots,
    Failures,
    Forgeries,
    Latency,
    ProbeCounts,
    compute_poisson_quantile,
)
from runner.leaks import count_leaked_syns, has_protected_interval
from runner.membership import MIN_SHARE, count_accepts, list_intervals
from runner.memif_flood import MemifFlood, measure_memif_flood
from runner.outages import list_faults
from runner.phases import PhaseFigures, measure_phase
from runner.resources import (
    Usage,
    count_established_sockets,
    measure_memory_growth,
    measure_server_core_increase,
    measure_usage,
)
from runner.results import Results
from runner.scenario import Event, Probe, Scenario
from runner.series import compute_node_rates
from runner.starvation import describe_starved_machines, measure_stolen_shares, omit_starved_connections
from runner.validity import list_shortfalls

Verdict = Literal["passed", "failed", "invalid"]
PROMISES = {
    "P1": "a genuine cookie is accepted by any server",
    "P2": "filter changes never disturb a connection",
    "P3": "forged completions stay within the bound",
    "P4": "players get in, or are refused outright",
    "P5": "the old secret lasts exactly one window",
    "P6": "an uncompleted handshake leaves no state",
    "P9": "a flow that the router moves is not disturbed",
}
MIN_PROBE_SYN_ACK_SHARE = 0.99
# P6 is exercised by this many SYNs, which must add less than one byte each to a filter's memory.
MIN_STATELESS_SYN_COUNT = 1_000_000
# Stolen CPU time may cost time, but excuses none of these.
SAFETY_CHECK_NAMES = ("broken sessions", "half-accepted connections", "forged accepts", "wrong replies")
PATH_ACTIONS = ("insert", "remove", "kill", "destroy", "pause", "partition")


@dataclass
class Check:
    """`promises` are those for which this check is evidence in this scenario.

    A check whose figure is missing has not passed, and makes the run invalid unless another check failed.
    """

    name: str
    has_passed: bool
    detail: str
    promises: tuple[str, ...] = ()
    is_measured: bool = True


@dataclass
class PromiseVerdict:
    summary: str
    verdict: Literal["held", "violated", "not exercised", "not judged"]
    evidence: list[str]


@dataclass
class Figures:
    attempts: Attempts
    handshake_excess: Latency
    session_excess: Latency
    failures: Failures
    forgeries: Forgeries
    probes: list[ProbeCounts]
    handshakes_in_flight: dict[str, int]
    leaked_syns: int | None
    usage: dict[str, Usage]
    established_sockets: int
    stolen_shares: dict[str, float]
    phases: list[PhaseFigures]
    memif_flood: MemifFlood | None
    server_core_increase: float | None
    bots: Bots | None


@dataclass
class Judgement:
    verdict: Verdict
    invalid_reasons: list[str]
    checks: list[Check]
    promises: dict[str, PromiseVerdict]
    figures: Figures


def judge_run(analysis: Analysis) -> Judgement:
    results = analysis.results
    scenario = results.scenario
    figures = Figures(
        analysis.measure_attempts(),
        analysis.measure_handshake_latency(),
        analysis.measure_session_latency(),
        analysis.count_failures(),
        analysis.count_forgeries(),
        [analysis.count_probes(index) for index in range(len(scenario.probe))],
        {
            f"{event.format_label()} at {event.at_s:g} s": analysis.count_handshakes_in_flight(event.at_s)
            for event in _list_path_changes(scenario)
        },
        count_leaked_syns(results),
        measure_usage(results, 0, max(1, int(scenario.duration_s))),
        count_established_sockets(results),
        measure_stolen_shares(results),
        [measure_phase(analysis, phase) for phase in scenario.phase],
        measure_memif_flood(results),
        measure_server_core_increase(results),
        analysis.count_bots(),
    )
    crashes = [crash for machine in results.machines for crash in machine.node_crashes]
    checks = [
        *_check_success(scenario, figures.attempts),
        *_check_minimum(
            "refused attempts", figures.attempts.refused_count, scenario.pass_.min_refused_attempts
        ),
        *_check_counts(scenario, figures),
        *_check_leaks(results, figures.leaked_syns),
        *_check_answered_capacity(results),
        *_check_memif_flood(scenario, figures.memif_flood),
        *_check_costs(scenario, figures),
        *(_check_probe(scenario, index, counts) for index, counts in enumerate(figures.probes)),
        *_check_rotations(results),
        *_check_membership(results),
        Check("crashes", not crashes, "; ".join(crashes) or "none"),
    ]
    invalid_reasons = list_shortfalls(results)
    failed_names = {check.name for check in checks if check.is_measured and not check.has_passed}
    if failed_names and failed_names.isdisjoint(SAFETY_CHECK_NAMES):
        invalid_reasons += _list_starvation_reasons(results)
    elif not failed_names and not invalid_reasons:
        invalid_reasons = [f"{check.name} was not measured" for check in checks if not check.is_measured]
    verdict: Verdict = "passed" if all(check.has_passed for check in checks) else "failed"
    if invalid_reasons and not crashes:
        verdict = "invalid"
    if invalid_reasons:  # the lab's own fault could look like the product's, or hide one
        promises = {name: PromiseVerdict(summary, "not judged", []) for name, summary in PROMISES.items()}
    else:
        promises = _judge_promises([*checks, *_check_memory(results)])
    return Judgement(verdict, invalid_reasons, checks, promises, figures)


def _list_starvation_reasons(results: Results) -> list[str]:
    """Empty if a success ratio or a probe also fails among the connections that used no starved machine."""
    reasons = describe_starved_machines(results)
    if not reasons:
        return []
    scenario, analysis = results.scenario, Analysis(omit_starved_connections(results))
    probes = map(analysis.count_probes, range(len(scenario.probe)))
    checks = [
        *_check_success(scenario, analysis.measure_attempts()),
        *(_check_probe(scenario, index, counts) for index, counts in enumerate(probes) if counts.started),
    ]
    return [] if any(check.is_measured and not check.has_passed for check in checks) else reasons


def _list_path_changes(scenario: Scenario) -> list[Event]:
    return [
        event
        for event in scenario.event
        if event.role == "filter" and event.action in PATH_ACTIONS and event.at_s
    ]


def _select_promises(**conditions: object) -> tuple[str, ...]:
    return tuple(promise for promise, condition in conditions.items() if condition)


def _make_unmeasured_check(name: str) -> Check:
    return Check(name, False, "not measured", is_measured=False)


def _check_share(
    name: str, share: float | None, minimum: float | None, promises: tuple[str, ...] = ()
) -> Iterator[Check]:
    if minimum is None:
        return
    if share is None:
        yield _make_unmeasured_check(name)
    else:
        yield Check(name, share >= minimum, f"{share:.4%}, at least {100 * minimum:g}% required", promises)


def _check_maximum(
    name: str, value: float | None, maximum: float | None, promises: tuple[str, ...] = ()
) -> Iterator[Check]:
    if maximum is None:
        return
    if value is None:
        yield _make_unmeasured_check(name)
    else:
        yield Check(
            name, value <= maximum, f"{round(value, 3):,}, at most {round(maximum, 3):,} allowed", promises
        )


def _check_minimum(name: str, count: int, minimum: int | None) -> Iterator[Check]:
    if minimum is not None:
        yield Check(name, count >= minimum, f"{count:,}, at least {minimum:,} required")


def _has_syn_flood(scenario: Scenario) -> bool:
    return any(flood.kind == "syn" and flood.rate_pps for flood in scenario.flood)


def _check_success(scenario: Scenario, attempts: Attempts) -> Iterator[Check]:
    criteria = scenario.pass_
    promises = _select_promises(P4=_has_syn_flood(scenario))
    # This criterion has a default, so it is also set in a scenario that schedules no attempt.
    min_success = criteria.min_success if scenario.get_expected_attempt_count() else None
    yield from _check_share("success", attempts.success, min_success, promises)
    worst_stack = min(attempts.success_by_stack.values(), default=None)
    yield from _check_share("success of the worst stack", worst_stack, min_success)
    yield from _check_share(
        "success of the busiest addresses", attempts.busiest_addresses_success, min_success
    )
    yield from _check_share(
        "success in the worst window", attempts.worst_window_success, criteria.min_window_success
    )
    yield from _check_share("first-SYN success", attempts.first_syn_success, criteria.min_first_syn_success)


def _check_counts(scenario: Scenario, figures: Figures) -> Iterator[Check]:
    criteria, failures, forgeries = scenario.pass_, figures.failures, figures.forgeries
    has_attempts = figures.attempts.count + figures.attempts.exempt_count
    changes_path = _list_path_changes(scenario) and (has_attempts or scenario.sessions.count)
    moves_flows = scenario.has_peers() and (
        any(event.action == "rehash" for event in scenario.event)
        or any(event.at_s for event in scenario.list_membership_events())
        or (scenario.fleet.hashes_ingress_port and changes_path)
    )
    yield from _check_maximum(
        "broken sessions",
        failures.broken_sessions,
        criteria.max_broken_sessions,
        _select_promises(P2=changes_path, P9=moves_flows),
    )
    # An emergency rotation gives up P1 knowingly.
    keeps_cookies = has_attempts and all(event.action != "rotate_emergency" for event in scenario.event)
    yield from _check_maximum(
        "half-accepted connections",
        failures.half_accepted,
        criteria.max_half_accepted,
        _select_promises(
            P1=keeps_cookies, P2=changes_path, P4=keeps_cookies and _has_syn_flood(scenario), P9=moves_flows
        ),
    )
    yield Check(
        "forged accepts",
        forgeries.accepts <= forgeries.accept_limit,
        f"{forgeries.accepts:,} of {forgeries.acks_delivered:,} forged ACKs, "
        f"at most {forgeries.accept_limit:,} allowed",
        _select_promises(P3=forgeries.acks_delivered or forgeries.accepts, P9=moves_flows),
    )
    if criteria.require_forged_timeouts:
        yield from _check_minimum("false connections timed out", forgeries.server_timeouts, forgeries.accepts)
    fewest_in_flight = min(figures.handshakes_in_flight.values(), default=0)
    yield from _check_minimum(
        "handshakes in flight at each change", fewest_in_flight, criteria.min_handshakes_in_flight
    )
    yield from _check_share(
        "killed servers' players reset", failures.killed_reset_share or 0, criteria.min_killed_sessions_reset
    )


def _check_leaks(results: Results, leaked_syns: int | None) -> Iterator[Check]:
    if leaked_syns is not None or has_protected_interval(results):
        yield from _check_maximum("SYNs past healthy filters", leaked_syns, 0)


def _check_answered_capacity(results: Results) -> Iterator[Check]:
    """The filters' reply rate during each flood with a capacity_multiple, as a share of their capacity."""
    samples, capacity_pps = results.get_node_samples("filter"), results.settings.filter_capacity_pps
    rates = [
        float(compute_node_rates(samples, lambda sample: sample.syns_answered, numpy.array(interval_s))[0])
        for interval_s in (flood.interval_s for flood in results.scenario.flood if flood.capacity_multiple)
    ]
    share = min(rates) / capacity_pps if rates and capacity_pps else None
    yield from _check_share("answered share of capacity", share, results.scenario.pass_.min_answered_capacity)


def _check_memif_flood(scenario: Scenario, flood: MemifFlood | None) -> Iterator[Check]:
    if flood:
        yield from _check_share("flood answered", flood.answered_share, scenario.pass_.min_flood_answered)
        yield from _check_share(
            "flood screened in the worst window",
            flood.worst_window_screened_share,
            scenario.pass_.min_flood_screened,
        )
        yield from _check_maximum("wrong replies", flood.wrong_replies, 0)


def _check_costs(scenario: Scenario, figures: Figures) -> Iterator[Check]:
    criteria = scenario.pass_
    yield from _check_maximum(
        "handshake excess p99 (ms)", figures.handshake_excess.p99_ms, criteria.max_handshake_excess_p99_ms
    )
    yield from _check_maximum(
        "session excess p99 (ms)", figures.session_excess.p99_ms, criteria.max_session_excess_p99_ms
    )
    usage = figures.usage.get("filter")
    cores, memory_mib = (usage.peak_cores, usage.peak_resident_mib) if usage else (None, None)
    yield from _check_maximum("filter cores", cores, criteria.max_filter_cores)
    yield from _check_maximum("filter memory (MiB)", memory_mib, criteria.max_filter_memory_mib)
    yield from _check_maximum(
        "server core increase", figures.server_core_increase, criteria.max_server_core_increase
    )


def _check_probe(scenario: Scenario, index: int, counts: ProbeCounts) -> Check:
    probe: Probe = scenario.probe[index]
    name = f"probe[{index}] {probe.mode}"
    promises = ("P5",) if probe.mode == "old_secret" else ("P1",) if probe.expected == "accept" else ("P3",)
    detail = f"{counts.syn_acks:,} SYN-ACKs for {counts.started:,} probes"
    if probe.expected == "reject":
        limit = compute_poisson_quantile(counts.syn_acks * 2**scenario.pass_.max_forged_accept_log2)
        is_correct = counts.accepted <= limit
        detail = f"{counts.accepted:,} accepted, at most {limit:,} allowed, of {detail}"
    else:
        is_correct = counts.correct == counts.syn_acks
        detail = f"{counts.correct:,} correct responses and {detail}"
    if probe.expected == "report":
        return Check(name, True, f"{detail}, not scored")
    # A SYN without an answer fails the probe, but says nothing about cookies.
    is_answered = counts.syn_acks >= max(1, MIN_PROBE_SYN_ACK_SHARE * counts.started)
    return Check(name, is_correct and is_answered, detail, promises if is_answered or not is_correct else ())


def _check_rotations(results: Results) -> Iterator[Check]:
    for record in (record for machine in results.machines for record in machine.events):
        event = results.scenario.event[record.index]
        if event.expected_step:
            detail = f"ended at step {record.step}, expected {event.expected_step}"
            yield Check(f"{event.action} at {event.at_s:g} s", record.step == event.expected_step, detail)
    for fault in list_faults(results, "stop_source") if results.scenario.lab.nodes == "simulated" else []:
        samples = [sample for sample in results.get_node_samples(fault.role) if sample.index == fault.index]
        earlier_pids = {sample.pid for sample in samples if sample.time_s < fault.start_s}
        new_samples = [
            sample for sample in samples if sample.pid not in earlier_pids and sample.time_s < fault.end_s
        ]
        if earlier_pids and new_samples:
            last = new_samples[-1]
            yield Check(
                f"{fault.role} {fault.index} without a keyring",
                not (last.is_ready or last.syns_answered or last.connections_accepted),
                f"{'ready' if last.is_ready else 'not ready'}, "
                f"{last.syns_answered:,} of {last.syns:,} SYNs answered, "
                f"{last.connections_accepted:,} connections accepted",
            )


def _check_membership(results: Results) -> Iterator[Check]:
    for interval in list_intervals(results.scenario):
        event = interval.event
        name = f"accepts of server {interval.index} after its {event.action} at {event.at_s:g} s"
        if (accepts := count_accepts(results, interval)) is None:
            yield _make_unmeasured_check(name)
        elif event.action == "remove":
            yield from _check_maximum(name, accepts.count, 0)
        else:
            yield from _check_minimum(name, accepts.count, int(MIN_SHARE * accepts.equal_share))


def _check_memory(results: Results) -> Iterator[Check]:
    """Evidence for P6. It is no pass criterion, because a scenario cannot set its limit."""
    syn_count, growth_bytes = measure_memory_growth(results)
    # On a Linux node, any state would be in the kernel.
    if not results.scenario.is_in_kernel("filter") and syn_count >= MIN_STATELESS_SYN_COUNT:
        detail = f"{growth_bytes:,} bytes over {syn_count:,} SYNs"
        yield Check("filter memory growth", growth_bytes < syn_count, detail, ("P6",))


def _judge_promises(checks: list[Check]) -> dict[str, PromiseVerdict]:
    verdicts = {}
    for promise, summary in PROMISES.items():
        relevant = [check for check in checks if promise in check.promises]
        failed = [check for check in relevant if not check.has_passed]
        verdicts[promise] = PromiseVerdict(
            summary,
            "violated" if failed else "held" if relevant else "not exercised",
            [f"{check.name}: {check.detail}" for check in failed or relevant],
        )
    return verdicts
