"""The figures of a run, computed from what the clients sent and received."""
import math
from dataclasses import dataclass
from typing import get_args

import numpy

from runner.applicability import SLOW_RECOVERY_S, has_slow_loss_recovery
from runner.client_records import Kind, Mask, Outcome, Records, has_happened, is_within
from runner.memif_flood import count_sent_to_servers
from runner.outages import find_killed_connections, find_omitted_samples, list_server_losses
from runner.results import Results
from runner.scenario import Stack

SUCCESS_TIMEOUT_S = 3
BUSIEST_ADDRESS_COUNT = 10
FORGERY_QUANTILE = 0.999
# Of accepted connections and of received segments.
SERVER_COUNTER_NAMES = {
    "simulated": ("connections_accepted", "packets.segment"),
    "linux": ("application.accepted", "gateway.segments_to_node"),
}
REFUSAL_COUNTER_NAMES = {"simulated": "admission_decisions.server_full", "linux": "application.refused"}


@dataclass
class Latency:
    """Response time net of the path's round trips."""

    sample_count: int
    omitted_count: int
    p50_ms: float | None
    p99_ms: float | None
    p999_ms: float | None


@dataclass
class Attempts:
    """The ratios leave out exempt attempts, and are None without attempts."""

    count: int
    success: float | None
    first_syn_success: float | None
    worst_window_success: float | None
    success_by_stack: dict[str, float]
    busiest_addresses_success: float | None
    exempt_count: int
    exempt_success: float | None
    refused_count: int


@dataclass
class Failures:
    broken_sessions: int
    half_accepted: int
    by_outcome: dict[str, int]
    full_server_resets: int
    exact_rst_hits: int
    on_exempt_servers: int
    on_killed_servers: int
    killed_reset_share: float | None


@dataclass
class Forgeries:
    acks_delivered: int
    accepts: int
    accept_limit: int
    server_timeouts: int


@dataclass
class Bots:
    started: int
    completed: int
    reset_by_servers: int


@dataclass
class ProbeCounts:
    started: int
    syn_acks: int
    accepted: int
    correct: int


def compute_poisson_quantile(mean: float, probability: float = FORGERY_QUANTILE) -> int:
    if mean <= 0:
        return 0
    count = max(0, math.floor(mean - 10 * math.sqrt(mean)))  # the mass below is negligible
    total = 0.0
    while (total := total + math.exp(count * math.log(mean) - mean - math.lgamma(count + 1))) < probability:
        count += 1
    return count


def compute_share(mask: Mask) -> float | None:
    return float(mask.mean()) if len(mask) else None


def compute_worst_window_share(times_s: Records, mask: Mask) -> float | None:
    windows = times_s.astype(int)
    totals = zip(numpy.bincount(windows, mask), numpy.bincount(windows))
    return min((float(count / size) for count, size in totals if size), default=None)


def compute_quantile_ms(values_s: Records, quantile: float) -> float | None:
    return 1000 * float(numpy.quantile(values_s, quantile, method="inverted_cdf")) if len(values_s) else None


def find_returning_sources(connections: Records) -> Mask:
    """The connections whose address had a completion acknowledged before their first SYN."""
    _, addresses = numpy.unique(connections["address_index"], return_inverse=True)
    first_times_s = numpy.full(len(connections), math.inf)
    is_attempt = connections["kind"] == Kind.ATTEMPT  # the sessions open before any filter is inserted
    numpy.fmin.at(first_times_s, addresses[is_attempt], connections["acknowledged_s"][is_attempt])
    return numpy.asarray(first_times_s[addresses] < connections["scheduled_s"])


def _find_slow_recoveries(connections: Records) -> Mask:
    """The impaired connections without timestamps or SACK whose request was acknowledged in time."""
    is_admitted = connections["acknowledged_s"] - connections["scheduled_s"] <= SUCCESS_TIMEOUT_S
    is_mss_only = connections["stack"] == get_args(Stack).index("mss_only")
    return numpy.asarray(is_admitted & is_mss_only & connections["is_impaired"])


class Analysis:
    """Classifies every connection and request once. Masks are over all connections unless named otherwise."""

    def __init__(self, results: Results) -> None:
        self.results = results
        self._criteria = results.scenario.pass_
        self._connections = connections = results.clients.connections
        requests, rows = results.clients.requests, results.clients.request_rows
        self._is_on_exempt_server = numpy.isin(results.server_indexes, self._criteria.exempt_servers)
        self.is_attempt = connections["kind"] == Kind.ATTEMPT
        self.is_scored = self.is_attempt & ~self._is_exempt(connections) & ~self._is_on_exempt_server
        if self._criteria.exempt_new_sources:
            self.is_scored &= find_returning_sources(connections)
        self.is_request_scored = (
            ~requests["is_final"] & ~self._is_exempt(requests) & ~self._is_on_exempt_server[rows]
        )
        self._is_answered = has_happened(connections["response_s"])
        self._is_accepted = has_happened(connections["acknowledged_s"]) | self._is_answered
        response_time_s = connections["response_s"] - connections["scheduled_s"]
        self.is_success = response_time_s <= SUCCESS_TIMEOUT_S
        if has_slow_loss_recovery(results.scenario):
            is_recovered = response_time_s <= SUCCESS_TIMEOUT_S + SLOW_RECOVERY_S
            self.is_success |= is_recovered & _find_slow_recoveries(connections)
        # An excess is NaN if there was no response or the sample is omitted.
        is_omitted, is_request_omitted = find_omitted_samples(results)
        self.handshake_excess_s = numpy.where(
            is_omitted, math.nan, response_time_s - 2 * connections["rtt_s"]
        )
        self.request_excess_s = numpy.where(
            is_request_omitted,
            math.nan,
            requests["response_s"] - requests["scheduled_s"] - connections["rtt_s"][rows],
        )

    def measure_attempts(self) -> Attempts:
        connections = self._connections
        is_success = self.is_success[self.is_scored]
        stacks = connections["stack"][self.is_scored]
        addresses = connections["address_index"][self.is_scored]
        unique_addresses, attempt_counts = numpy.unique(addresses, return_counts=True)
        busiest_addresses = unique_addresses[numpy.argsort(attempt_counts)[-BUSIEST_ADDRESS_COUNT:]]
        is_exempt = self.is_attempt & ~self.is_scored
        needed_second_syn = connections["syn_count"] > 1
        is_unimpaired = ~connections["is_impaired"]
        return Attempts(
            count=len(is_success),
            success=compute_share(is_success),
            first_syn_success=compute_share(
                (self.is_success & ~needed_second_syn)[self.is_scored & is_unimpaired]
            ),
            worst_window_success=compute_worst_window_share(
                connections["scheduled_s"][self.is_scored], is_success
            ),
            success_by_stack={
                name: share
                for index, name in enumerate(get_args(Stack))
                if (share := compute_share(is_success[stacks == index])) is not None
            },
            busiest_addresses_success=compute_share(is_success[numpy.isin(addresses, busiest_addresses)]),
            exempt_count=int(is_exempt.sum()),
            exempt_success=compute_share(self.is_success[is_exempt]),
            refused_count=int((self.is_attempt & is_unimpaired & needed_second_syn).sum()),
        )

    def measure_handshake_latency(self) -> Latency:
        return _summarize_latency(self.handshake_excess_s[self.is_scored])

    def measure_session_latency(self) -> Latency:
        return _summarize_latency(self.request_excess_s[self.is_request_scored])

    def count_failures(self) -> Failures:
        outcomes = self._connections["outcome"]
        has_failed = (self._connections["kind"] <= Kind.SESSION) & (outcomes >= Outcome.RESET)
        # Killing a server explains a reset or a timeout, but never wrong data.
        is_killed = has_failed & (outcomes < Outcome.WRONG_BYTE) & find_killed_connections(self.results)
        is_exempt = has_failed & ~is_killed & (outcomes < Outcome.WRONG_BYTE) & self._is_on_exempt_server
        is_counted = has_failed & ~is_killed & ~is_exempt
        is_reset = is_counted & (outcomes == Outcome.RESET)
        # Linux may acknowledge a request before the application resets its connection.
        is_served = self._is_answered if self.results.scenario.lab.nodes == "linux" else self._is_accepted
        full_server_resets = self._count_full_server_resets(is_reset & ~is_served)
        exact_rst_hits = self._count_exact_rst_hits(
            is_counted & self._is_answered & (outcomes < Outcome.WRONG_BYTE)
        )
        is_broken = is_counted & (self._is_answered | (outcomes >= Outcome.WRONG_BYTE))
        return Failures(
            broken_sessions=int(is_broken.sum()) - exact_rst_hits,
            half_accepted=int((is_counted & ~self._is_answered).sum()) - full_server_resets,
            by_outcome={
                Outcome(outcome).name.lower(): int(count)
                for outcome, count in enumerate(numpy.bincount(outcomes[is_counted]))
                if count
            },
            full_server_resets=full_server_resets,
            exact_rst_hits=exact_rst_hits,
            on_exempt_servers=int(is_exempt.sum()),
            on_killed_servers=int(is_killed.sum()),
            killed_reset_share=compute_share(outcomes[is_killed] == Outcome.RESET),
        )

    def count_forgeries(self) -> Forgeries:
        """Accepts that no client explains. A killed server's last counts are unknown, so it is left out."""
        results, connections = self.results, self._connections
        killed = {fault.index for fault in list_server_losses(results)}
        if results.scenario.has_peers():
            killed = set()  # peers open each other's connections, so only the fleet's sum can be compared
        is_on_surviving_server = ~numpy.isin(results.server_indexes, list(killed))
        totals = [
            node.counters
            for machine in results.machines
            for node in machine.node_totals
            if node.role == "server" and node.index not in killed
        ]
        # A completion may have been accepted although its client timed out, or had a reset first. That
        # does not explain the accept of a probe that expects rejection.
        probes = enumerate(results.scenario.probe)
        reject_indexes = [index for index, probe in probes if probe.expected == "reject"]
        is_reject = (connections["kind"] == Kind.PROBE) & numpy.isin(connections["index"], reject_indexes)
        is_unknown = (connections["outcome"] >= Outcome.RESET) & ~is_reject
        is_unknown |= (connections["kind"] == Kind.BOT) & has_happened(connections["completion_s"])
        genuine_count = int((is_on_surviving_server & (self._is_accepted | is_unknown)).sum())
        genuine_count += self._criteria.external_connections
        accept_name, segment_name = SERVER_COUNTER_NAMES[results.scenario.lab.nodes]
        accepts = int(sum(counters.get(accept_name, 0) for counters in totals)) - genuine_count
        segment_count = int(sum(counters.get(segment_name, 0) for counters in totals))
        genuine_segment_count = int(connections["sent_segment_count"][is_on_surviving_server].sum())
        # A screening filter passes each forged ACK whose cookie is valid, so all that it checks are guesses.
        screened_count = results.sum_node_counters("filter")["packets.screened"]
        forged_count = max(0, segment_count - genuine_segment_count) + screened_count
        delivered = min(self._count_sent_packets("ack", screened_count), forged_count)
        limit = compute_poisson_quantile(delivered * 2**self._criteria.max_forged_accept_log2)
        timeouts = int(sum(counters.get("connections_closed.timeout", 0) for counters in totals))
        return Forgeries(delivered, max(accepts, 0), limit, timeouts)

    def count_probes(self, entry_index: int) -> ProbeCounts:
        connections = self._connections
        rows = numpy.flatnonzero((connections["kind"] == Kind.PROBE) & (connections["index"] == entry_index))
        rows = rows[~self._is_on_exempt_server[rows]]
        return ProbeCounts(
            started=len(rows),
            syn_acks=int(has_happened(connections["syn_ack_s"][rows]).sum()),
            accepted=int(self._is_accepted[rows].sum()),
            correct=int(
                (self._is_answered[rows] & (connections["outcome"][rows] < Outcome.WRONG_BYTE)).sum()
            ),
        )

    def count_handshakes_in_flight(self, time_s: float) -> int:
        """Cookies that had been issued at `time_s`, and whose completion had not reached the fleet."""
        connections = self._connections
        one_way_s = connections["rtt_s"] / 2
        is_in_flight = (connections["syn_ack_s"] - one_way_s <= time_s) & (
            time_s < connections["completion_s"] + one_way_s
        )
        return int((is_in_flight & (connections["kind"] != Kind.BOT)).sum())

    def count_bots(self) -> Bots | None:
        bots = self._connections[self._connections["kind"] == Kind.BOT]
        if not self.results.scenario.list_bot_floods():
            return None
        reset_count = int((bots["outcome"] == Outcome.RESET).sum())
        return Bots(len(bots), int(has_happened(bots["completion_s"]).sum()), reset_count)

    def _is_exempt(self, records: Records) -> Mask:
        is_exempt = numpy.zeros(len(records), bool)
        for start_s, end_s in self._criteria.exempt_intervals_s:
            is_exempt |= is_within(records["scheduled_s"], start_s, end_s)
        return is_exempt

    def _count_sent_packets(self, kind: str, screened_count: int = 0) -> int:
        """Of those on memif, at most as many as went on to the servers, plus `screened_count`."""
        floods, memif = enumerate(self.results.scenario.flood), self.results.sum_memif_counters()
        return min(memif[f"flood_offered.{kind}"], count_sent_to_servers(memif) + screened_count) + sum(
            self.results.count_flood_packets(index)[1] for index, flood in floods if flood.kind == kind
        )

    def _count_full_server_resets(self, is_immediate_reset: Mask) -> int:
        """Resets before any service, as far as their server says that it was full."""
        reset_counts = numpy.bincount(
            self.results.server_indexes[is_immediate_reset], minlength=self.results.scenario.fleet.servers
        )
        refusal_counts = numpy.zeros_like(reset_counts)
        name = REFUSAL_COUNTER_NAMES[self.results.scenario.lab.nodes]
        for node in (node for machine in self.results.machines for node in machine.node_totals):
            if node.role == "server" and self.results.scenario.fleet.max_connections:
                refusal_counts[node.index] += int(node.counters.get(name, 0))
        if self.results.scenario.has_peers():  # a server may hand a completion to another
            return int(min(reset_counts.sum(), refusal_counts.sum()))
        return int(numpy.minimum(reset_counts, refusal_counts).sum())

    def _count_exact_rst_hits(self, is_ended: Mask) -> int:
        """Ended sessions, as far as servers say that they accepted a RST and chance explains it."""
        return min(
            int(is_ended.sum()),
            int(self.results.sum_node_counters("server")["connections_closed.reset"]),
            compute_poisson_quantile(self._count_sent_packets("rst") / 2**32),
        )


def _summarize_latency(excess_s: Records) -> Latency:
    samples = excess_s[has_happened(excess_s)]
    quantiles_ms = (compute_quantile_ms(samples, quantile) for quantile in (0.5, 0.99, 0.999))
    return Latency(len(samples), len(excess_s) - len(samples), *quantiles_ms)
