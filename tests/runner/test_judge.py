"""Each criterion fails on records that break it. All cases start from the records of a flawless run."""

import json
import math
import xml.etree.ElementTree

import numpy
import pytest

from runner.client_records import CONNECTION_LAYOUT, REQUEST_LAYOUT, ClientRecords, Kind, Outcome
from runner.dpdk_demo import is_overloaded
from runner.figures import compute_poisson_quantile
from runner.html_report import render_html_report
from runner.leaks import count_leaked_syns
from runner.loader import parse_scenario
from runner.placement import Machine, make_local_inventory
from runner.plot import render_plot
from runner.records import (
    CounterSample,
    EventRecord,
    FloodTotals,
    Hardware,
    MachineRecord,
    NodeSample,
    NodeTotals,
    PathChange,
    RunSettings,
    UsageSample,
)
from runner.report import make_report, write_json_report
from runner.results import Results
from runner.scenario import Event, Flood, Phase

DURATION_S = 10
RTT_S = 0.05
ATTEMPT_COUNT, SESSION_COUNT, PROBE_COUNT, REQUEST_COUNT = 10_000, 100, 200, 1000
# Rows of the connection table. Even rows are on server 0, odd rows on server 1.
FIRST_SESSION = ATTEMPT_COUNT
FIRST_PROBE = FIRST_SESSION + SESSION_COUNT
FLOOD_PACKET_COUNT = 10**7
SCENARIO = {
    "duration_s": DURATION_S,
    "fleet": {"servers": 2},
    "clients": {"arrival_rate": [[0, ATTEMPT_COUNT / DURATION_S]]},
    "sessions": {"count": SESSION_COUNT, "request_rate": REQUEST_COUNT / DURATION_S},
    "flood": [{"kind": kind, "interval_s": [0, DURATION_S], "rate_pps": 10**6} for kind in ("syn", "ack")],
    "probe": [{"mode": "delay_completion", "interval_s": [0, 9], "count": PROBE_COUNT, "expected": "accept"}],
    "event": [{"at_s": 2, "action": "insert", "role": "filter", "index_range": [0, 0]}],
    "pass": {
        "min_success": 0.99,
        "min_window_success": 0.95,
        "max_handshake_excess_p99_ms": 5,
        "max_session_excess_p99_ms": 5,
    },
}


def make_client_records():
    counts = {Kind.ATTEMPT: ATTEMPT_COUNT, Kind.SESSION: SESSION_COUNT, Kind.PROBE: PROBE_COUNT}
    connections = numpy.zeros(sum(counts.values()), CONNECTION_LAYOUT)
    rows = numpy.arange(len(connections))
    connections["kind"] = numpy.repeat(list(counts), list(counts.values()))
    start_s = numpy.concatenate(
        [numpy.linspace(0, DURATION_S, count, endpoint=False) for count in counts.values()]
    )
    start_s[connections["kind"] == Kind.SESSION] = -1
    round_trips = {
        "scheduled_s": 0,
        "first_syn_s": 0,
        "syn_ack_s": 1,
        "completion_s": 1,
        "acknowledged_s": 2,
        "response_s": 2,
        "end_s": 3,
    }
    for column, count in round_trips.items():
        connections[column] = start_s + count * RTT_S
    connections["rtt_s"], connections["syn_count"] = RTT_S, 1
    connections["tuple_hash"] = (rows % 2).astype(numpy.uint64) << 63
    connections["address_index"] = rows
    requests = numpy.zeros(REQUEST_COUNT, REQUEST_LAYOUT)
    requests["scheduled_s"] = numpy.linspace(0, DURATION_S, REQUEST_COUNT, endpoint=False)
    requests["response_s"] = requests["scheduled_s"] + RTT_S
    request_rows = FIRST_SESSION + numpy.arange(REQUEST_COUNT) % SESSION_COUNT
    return ClientRecords(connections, requests, request_rows, numpy.zeros_like(rows))


class Run:
    """Records that a test edits before it calls judge."""

    def __init__(self):
        self.scenario = parse_scenario(SCENARIO)
        self.criteria = self.scenario.pass_
        self.clients = make_client_records()
        self.connections, self.requests = self.clients.connections, self.clients.requests
        self.server_counters = {
            "connections_accepted": len(self.connections) // 2,
            "packets.segment": 10**7,
        }
        other_server_counters = {"connections_accepted": len(self.connections) // 2}
        settings = RunSettings("test", self.scenario, 1, make_local_inventory(self.scenario, 2))
        seconds = range(DURATION_S + 1)
        self.server_samples = [NodeSample("server", 0, 1, s, s, True, 0, min(s, 2), 0, 0) for s in seconds]
        self.filter_samples = [NodeSample("filter", 0, 2, s, s, True, 0, 0, s * 10**6, 0) for s in seconds]
        self.machine = MachineRecord(
            "local",
            settings,
            Hardware("model", 2, "kernel"),
            node_samples=self.server_samples + self.filter_samples,
            node_totals=[
                NodeTotals("server", 0, self.server_counters),
                NodeTotals("server", 1, other_server_counters),
            ],
            usage_samples=[UsageSample(s, {"filter": 2 * s}, {"filter": 100 << 20}) for s in seconds],
            flood_samples=[CounterSample(DURATION_S, {"packets_sent": 2 * FLOOD_PACKET_COUNT})],
            router_samples=[CounterSample(DURATION_S, {"from_edge": 2 * FLOOD_PACKET_COUNT})],
            flood_totals=[FloodTotals(FLOOD_PACKET_COUNT, FLOOD_PACKET_COUNT) for _ in range(2)],
            path_changes=[PathChange(2, 0, True)],
        )

    def add_event(self, time_s, action, role, index=0):
        self.scenario.event.append(Event(time_s, action, role, (index, index)))

    def delay_responses(self, rows, delay_s=5, is_impaired=True):
        self.connections["response_s"][rows] += delay_s
        self.connections["is_impaired"][rows] = is_impaired

    def refuse_completions(self, rows, outcome=Outcome.RESET):
        self.connections["response_s"][rows] = self.connections["acknowledged_s"][rows] = math.nan
        self.connections["outcome"][rows] = outcome
        self.server_counters["connections_accepted"] -= self.connections[rows].size

    def judge(self):
        return make_report(Results([self.machine], self.clients))

    def check_failures(self, *names, violated=""):
        report = self.judge()
        assert [check.name for check in report.checks if not check.has_passed] == list(names)
        assert report.verdict == ("failed" if names else "passed")
        assert [
            name for name, item in report.promises.items() if item.verdict == "violated"
        ] == violated.split()
        return report

    def check_invalid(self, reason):
        report = self.judge()
        assert report.verdict == "invalid"
        assert reason in report.invalid_reasons[0]
        assert {promise.verdict for promise in report.promises.values()} == {"not judged"}


@pytest.fixture
def run():
    return Run()


def test_flawless_run_passes_and_names_the_promise_it_did_not_exercise(run):
    verdicts = [promise.verdict for promise in run.check_failures().promises.values()]
    assert verdicts == ["held"] * 4 + ["not exercised", "held", "not exercised"]


def test_late_responses_fail_the_success_share_unless_exempt(run):
    run.delay_responses(slice(0, 5000, 40))
    run.check_failures("success", "success of the worst stack", violated="P4")
    run.criteria.exempt_intervals_s = [(0, 5)]
    assert run.check_failures().figures.attempts.exempt_success == 0.975


@pytest.mark.parametrize(
    "column, name",
    [("stack", "success of the worst stack"), ("address_index", "success of the busiest addresses")],
)
def test_failures_of_a_small_group_are_not_averaged_away(run, column, name):
    run.connections[column][:20] = 3
    run.delay_responses(slice(0, 20))
    run.check_failures(name)


def test_one_bad_second_fails_the_worst_window(run):
    run.delay_responses(slice(3010, 3070))
    run.check_failures("success in the worst window")


def test_first_syn_success_and_refusals(run):
    run.criteria.min_first_syn_success, run.criteria.min_refused_attempts = 0.999, 11
    run.check_failures("refused attempts")
    run.connections["syn_count"][:11] = 2
    run.check_failures("first-SYN success")


def test_handshake_latency_omits_only_impaired_connections(run):
    run.delay_responses(slice(0, 200), 0.006, is_impaired=False)
    run.check_failures("handshake excess p99 (ms)")
    run.connections["is_impaired"][:200] = True
    run.check_failures()


def test_latency_is_omitted_while_a_killed_filter_is_in_the_path_for_at_most_failover_ms(run):
    run.add_event(5, "kill", "filter")
    run.machine.path_changes.append(PathChange(7, 0, False))
    run.delay_responses(slice(5000, 5250), 1, is_impaired=False)
    run.requests["response_s"][500:525] += 0.2
    run.check_failures()
    run.delay_responses(slice(5400, 5600), 1, is_impaired=False)
    run.requests["response_s"][550:575] += 0.2
    run.check_failures("handshake excess p99 (ms)", "session excess p99 (ms)")


def test_a_paused_server_explains_only_its_own_latency(run):
    run.add_event(5, "pause", "server", 1)
    run.add_event(6, "resume", "server", 1)
    run.delay_responses(slice(5001, 5900, 2), 1, is_impaired=False)
    run.check_failures()
    run.delay_responses(slice(5000, 5900, 2), 1, is_impaired=False)
    run.check_failures("handshake excess p99 (ms)")


@pytest.mark.parametrize("outcome", [outcome for outcome in Outcome if outcome >= Outcome.RESET])
def test_broken_session_counts_even_in_an_exempt_interval(run, outcome):
    run.criteria.exempt_intervals_s = [(-1, DURATION_S - 1)]
    run.connections["outcome"][FIRST_SESSION] = outcome
    run.check_failures("broken sessions", violated="P2")


@pytest.mark.parametrize("outcome", [Outcome.RESET, Outcome.RESPONSE_TIMEOUT])
def test_half_accepted_connection(run, outcome):
    run.refuse_completions(0, outcome)
    run.check_failures("half-accepted connections", violated="P1 P2 P4")


def test_reset_is_counted_apart_only_if_its_server_was_full(run):
    run.scenario.fleet.max_connections = 10
    run.server_counters["admission_decisions.server_full"] = 5
    run.refuse_completions(0)
    assert run.check_failures().figures.failures.full_server_resets == 1
    run.refuse_completions(1)
    run.check_failures("half-accepted connections", violated="P1 P2 P4")


def test_killed_server_explains_only_connections_that_it_had_accepted(run):
    run.add_event(5, "restart", "server", 1)
    run.criteria.min_killed_sessions_reset = 0.99
    run.connections[["outcome", "end_s"]][FIRST_SESSION + 1] = (Outcome.RESET, 6)
    run.check_failures()
    run.connections[["outcome", "end_s"]][FIRST_SESSION + 3] = (Outcome.RESPONSE_TIMEOUT, 36)
    run.check_failures("killed servers' players reset")
    run.criteria.min_killed_sessions_reset = None
    run.connections["outcome"][6001] = Outcome.RESET
    run.check_failures("broken sessions", violated="P2")


def test_exact_rst_hits_are_bounded_by_chance(run):
    run.scenario.flood[1].kind = "rst"
    run.server_counters["connections_closed.reset"] = 100
    run.connections["outcome"][FIRST_SESSION] = Outcome.RESET
    assert run.check_failures().figures.failures.exact_rst_hits == 1
    run.connections["outcome"][FIRST_SESSION + 1] = Outcome.RESET
    run.check_failures("broken sessions", violated="P2")


@pytest.mark.parametrize("mean, quantile", [(0, 0), (0.0009, 0), (0.002, 1), (1, 5), (10, 21), (1000, 1099)])
def test_poisson_quantile(mean, quantile):
    assert compute_poisson_quantile(mean) == quantile


def test_forged_accepts_may_reach_the_quantile_but_not_exceed_it(run):
    run.server_counters["connections_accepted"] += 4  # the mean is 10^7 / 2^24 = 0.6
    run.check_failures()
    run.server_counters["connections_accepted"] += 1
    run.check_failures("forged accepts", violated="P3")


def test_accepts_of_declared_external_clients_are_not_forged(run):
    run.server_counters["connections_accepted"] += 32
    run.check_failures("forged accepts", violated="P3")
    run.criteria.external_connections = 32
    run.check_failures()


def test_accepted_probe_whose_response_was_lost_is_forged_only_if_it_expects_rejection(run):
    run.refuse_completions(slice(FIRST_PROBE, None), Outcome.RESPONSE_TIMEOUT)
    run.server_counters["connections_accepted"] += PROBE_COUNT
    run.check_failures("probe[0] delay_completion", violated="P1")
    run.scenario.probe[0].expected = "reject"
    run.check_failures("forged accepts", violated="P3")


def test_false_connections_must_time_out(run):
    run.criteria.require_forged_timeouts = True
    run.server_counters["connections_accepted"] += 2
    run.server_counters["connections_closed.timeout"] = 1
    run.check_failures("false connections timed out")
    run.server_counters["connections_closed.timeout"] = 2
    run.check_failures()


def test_syn_at_a_server_is_a_leak_while_a_healthy_filter_is_inserted(run):
    for sample in run.server_samples[7:]:
        sample.syns += 1
    run.check_failures("SYNs past healthy filters")
    run.add_event(6, "pause", "filter")
    run.add_event(7, "resume", "filter")
    run.check_failures()
    run.server_samples[-1].syns += 1
    run.check_failures("SYNs past healthy filters")


def test_standby_excuses_the_players_syns_and_the_onset_of_each_pulse(run):
    run.scenario.fleet.standby_rate = 10_000
    run.scenario.flood = [Flood("syn", (0, 6), 1e6, pulse_s=(1, 1))]
    allowance = int(run.connections["syn_count"].sum()) + 3 * 500 * run.scenario.fleet.filters
    run.server_samples[-1].syns += allowance
    assert count_leaked_syns(Results([run.machine], run.clients)) == 0
    run.server_samples[-1].syns += 1
    assert count_leaked_syns(Results([run.machine], run.clients)) == 1


def test_accept_probe_needs_every_response(run):
    run.refuse_completions(FIRST_PROBE)
    run.check_failures("probe[0] delay_completion", violated="P1")
    run.scenario.probe[0].expected = "report"
    run.check_failures()


@pytest.mark.parametrize("count, failures", [(2, []), (3, ["probe[0] delay_completion"])])
def test_accept_probe_needs_99_percent_syn_acks(run, count, failures):
    rows = slice(FIRST_PROBE, FIRST_PROBE + count)
    run.refuse_completions(rows, Outcome.CONNECT_TIMEOUT)
    run.connections["syn_ack_s"][rows] = math.nan
    run.check_failures(*failures)


@pytest.mark.parametrize("mode, promise", [("old_secret", "P5"), ("wrong_tuple", "P3")])
def test_one_accepted_reject_probe_fails(run, mode, promise):
    run.scenario.probe[0].mode, run.scenario.probe[0].expected = mode, "reject"
    run.refuse_completions(slice(FIRST_PROBE + 1, None))
    run.check_failures(f"probe[0] {mode}", violated=promise)
    run.refuse_completions(FIRST_PROBE)
    assert run.check_failures().promises[promise].verdict == "held"


@pytest.mark.parametrize("unanswered_count", [3, PROBE_COUNT])
def test_reject_probe_needs_99_percent_syn_acks(run, unanswered_count):
    run.scenario.probe[0].mode, run.scenario.probe[0].expected = "old_secret", "reject"
    run.refuse_completions(slice(FIRST_PROBE, None), Outcome.CONNECT_TIMEOUT)
    run.connections["syn_ack_s"][FIRST_PROBE:][:unanswered_count] = math.nan
    assert run.check_failures("probe[0] old_secret").promises["P5"].verdict == "not exercised"


@pytest.mark.parametrize("capacity_pps, names", [(1.9e6, []), (2.1e6, ["answered share of capacity"])])
def test_saturated_filter_must_answer_a_share_of_its_capacity(run, capacity_pps, names):
    run.machine.settings.filter_capacity_pps = capacity_pps
    run.scenario.flood[0].capacity_multiple, run.criteria.min_answered_capacity = 1.5, 0.5
    run.check_failures(*names)


def test_filter_memory_that_grows_with_syns_violates_p6(run):
    for sample in run.filter_samples:
        sample.resident_bytes = sample.syns_answered
    run.check_failures(violated="P6")


@pytest.mark.parametrize(
    "key, value, name",
    [
        ("min_handshakes_in_flight", 60, "handshakes in flight at each change"),
        ("max_filter_cores", 1.9, "filter cores"),
        ("max_filter_memory_mib", 99, "filter memory (MiB)"),
    ],
)
def test_optional_criterion(run, key, value, name):
    setattr(run.criteria, key, value)
    run.check_failures(name)


def test_rotation_must_end_at_the_expected_step(run):
    run.scenario.event.append(Event(3, "rotate", value=1, expected_step="stage"))
    run.machine.events.append(EventRecord(1, 4, 4, "retire"))
    run.check_failures("rotate at 3 s")


def test_node_that_restarts_without_its_source_must_issue_nothing(run):
    run.add_event(8, "stop_source", "server")
    run.machine.node_samples.append(NodeSample("server", 0, 3, 9, 9, False, 0, 1, 1, 0))
    run.check_failures("server 0 without a keyring")


def test_criterion_without_a_figure_is_invalid(run):
    run.connections["is_impaired"] = True
    run.check_invalid("handshake excess p99 (ms) was not measured")


def test_exemption_of_every_attempt_is_invalid(run):
    run.criteria.exempt_intervals_s = [(0, DURATION_S)]
    run.check_invalid("success was not measured")


def test_servers_without_samples_behind_a_filter_are_invalid(run):
    run.machine.node_samples = run.filter_samples
    run.check_invalid("SYNs past healthy filters was not measured")


def test_filter_limit_without_usage_samples_is_invalid(run):
    run.criteria.max_filter_cores = 3
    run.machine.usage_samples = []
    run.check_invalid("filter cores was not measured")


def test_stolen_cpu_time_makes_a_failure_invalid_but_not_a_pass(run):
    for sample in run.machine.usage_samples:
        sample.stolen_seconds = sample.time_s / 2
    run.check_failures()
    run.delay_responses(slice(0, ATTEMPT_COUNT, 2))
    run.check_invalid("50% of the CPU time of machine local was stolen")


@pytest.mark.parametrize("fault", ["broken", "half-accepted", "forged"])
def test_stolen_cpu_time_does_not_excuse_a_wrong_result(run, fault):
    for sample in run.machine.usage_samples:
        sample.stolen_seconds = sample.time_s / 2
    if fault == "broken":
        run.connections["outcome"][FIRST_SESSION] = Outcome.WRONG_BYTE
    elif fault == "half-accepted":
        run.refuse_completions(0)
    else:
        run.server_counters["connections_accepted"] += 100
    assert run.judge().verdict == "failed"


@pytest.mark.parametrize("role", ["servers", "filters", "client_workers"])
@pytest.mark.parametrize("first_row, end_row", [(3000, ATTEMPT_COUNT), (-2, None)], ids=["attempts", "probe"])
def test_starved_machine_excuses_only_the_connections_that_used_it(run, role, first_row, end_row):
    """The odd rows use the starved machine."""
    inventory = run.machine.settings.inventory
    inventory.machine.append(Machine("starved", "127.0.0.2", **{role: 1}))
    inventory.machine[0].servers -= role == "servers"
    run.clients.machine_indexes[1::2] = role == "client_workers"
    run.machine.path_changes.append(PathChange(2, 1, True))
    run.connections["tuple_hash"] |= run.connections["tuple_hash"] >> 32
    starved = MachineRecord("starved", run.machine.settings, run.machine.hardware)
    starved.usage_samples = [UsageSample(second, {}, {}, second / 2) for second in range(DURATION_S + 1)]
    for parity, expected_verdict in ((1, "invalid"), (0, "failed")):
        run.connections["response_s"][first_row + parity:end_row:2] = math.nan
        assert make_report(Results([run.machine, starved], run.clients)).verdict == expected_verdict


def test_phase_has_its_own_tail_without_omissions(run):
    run.scenario.phase = [Phase("early", (0, 5)), Phase("late", (5, 10))]
    run.delay_responses(ATTEMPT_COUNT - 1, delay_s=2)
    early, late = run.judge().figures.phases
    assert early.handshakes.slowest_ms < 1 and late.handshakes.p999_ms < 1
    assert late.handshakes.slowest_ms == pytest.approx(2000)


@pytest.mark.parametrize("column, value", [("stack", 0), ("is_impaired", False), ("acknowledged_s", 5),
                                           ("response_s", 7)])
def test_linux_nodes_wait_only_for_a_lost_response_to_an_admitted_mss_only_client(run, column, value):
    run.criteria.min_success, run.scenario.clients.loss = 1, 0.01
    run.connections["stack"][0] = 4
    run.delay_responses(0)
    assert run.judge().verdict == "failed"
    run.scenario.lab.nodes = "linux"
    assert run.check_failures().figures.attempts.exempt_count == 0
    run.connections[column][0] = value
    assert run.judge().verdict == "failed"


def test_killed_process_of_a_linux_server_explains_no_failure(run):
    run.scenario.lab.nodes = "linux"
    run.add_event(5, "kill", "server")
    run.connections[["outcome", "end_s"]][FIRST_SESSION] = (Outcome.RESET, 6)
    run.check_failures("broken sessions", violated="P2")
    run.add_event(5, "destroy", "server")
    run.check_failures()


def test_syns_past_a_linux_filter_whose_process_is_killed_are_a_leak(run):
    run.add_event(5, "kill", "filter")
    run.server_samples[-1].syns += 1
    run.check_failures()
    run.scenario.lab.nodes = "linux"
    run.check_failures("SYNs past healthy filters")


def test_crash_fails_even_an_invalid_run(run):
    run.machine.flood_totals[0].sent = 0
    run.machine.node_crashes.append("server-0 exited with status -11")
    run.check_failures("crashes")


def test_flood_shortfall_is_invalid(run):
    run.machine.flood_totals[1].sent = int(0.979 * FLOOD_PACKET_COUNT)
    run.check_invalid("flood[1]")


def test_flood_that_the_router_dropped_is_invalid(run):
    run.machine.router_samples[0].counters["from_edge"] *= 0.979
    run.check_invalid("received by the routers")


def test_late_attempts_are_invalid(run):
    run.connections["first_syn_s"][:201] += 0.2
    run.check_invalid("attempts started on time")


def test_late_event_is_invalid_and_violates_no_promise(run):
    run.refuse_completions(slice(0, 500))
    run.machine.events.append(EventRecord(0, 2, 2.9))
    assert run.judge().promises["P1"].verdict == "violated"
    run.machine.events[0].time_s = 3.1
    run.check_invalid("event[0] (insert at 2 s) at 3.10 s")


def test_staging_that_an_activation_may_have_overtaken_is_invalid(run):
    run.add_event(4, "stage_secret", "server")
    run.add_event(4.5, "activate_secret", "filter")
    run.machine.events += [EventRecord(1, 4, 4.4), EventRecord(2, 4.5, 4.7)]
    run.check_failures()
    run.machine.events[0].time_s = 4.6
    run.check_invalid("event[1] (stage_secret at 4 s)")


def test_restart_is_late_only_by_its_start(run):
    run.add_event(4, "restart", "filter")
    run.machine.events.append(EventRecord(1, 4.1, 7))
    assert run.judge().invalid_reasons == []
    run.machine.events[0].start_time_s = 5.1
    run.check_invalid("event[1] (restart at 4 s)")


def test_missing_requests_are_invalid(run):
    run.scenario.sessions.request_rate *= 1.5
    run.check_invalid("session requests")


def test_reports_are_well_formed_and_escape_scenario_text(run, tmp_path):
    run.scenario.description = run.machine.settings.name = "<script>alert(1)</script>"
    report = run.judge()
    assert "<script>" not in render_html_report(report)
    assert "insert filter 0" in xml.etree.ElementTree.fromstring(render_plot(report)).itertext()
    write_json_report(report, tmp_path / "report.json")
    assert json.loads((tmp_path / "report.json").read_text())["per_second"]["success"] == [1] * DURATION_S


@pytest.mark.parametrize("action, accept_rate, has_passed", [
    ("remove", 0, True), ("remove", 1, False), ("insert", 260, True), ("insert", 240, False)])
def test_server_accepts_nothing_after_its_removal_and_half_a_share_after_its_insertion(
        run, action, accept_rate, has_passed):
    run.add_event(3, action, "server")
    for sample in run.server_samples:
        sample.connections_accepted = 500 * min(sample.time_s, 5) + accept_rate * max(0, sample.time_s - 5)
    checks = run.judge().checks
    assert [check.has_passed for check in checks if check.name.startswith("accepts of")] == [has_passed]


def test_bots_are_outside_every_ratio_and_count(run):
    run.scenario.flood.append(Flood("idle_connection", (0, DURATION_S), 20, idle_duration_s=1))
    run.machine.flood_totals.append(FloodTotals(0, 0))
    run.scenario.probe = []
    bots = run.connections[FIRST_PROBE:]
    bots[["kind", "index", "acknowledged_s", "response_s"]] = (Kind.BOT, 2, math.nan, math.nan)
    bots["outcome"][::2] = Outcome.RESET
    figures = run.check_failures().figures
    assert (figures.attempts.count, figures.forgeries.accepts) == (ATTEMPT_COUNT, 0)
    assert (figures.bots.completed, figures.bots.reset_by_servers) == (PROBE_COUNT, PROBE_COUNT // 2)

    run.add_event(3, "insert", "server")
    for sample in run.server_samples:
        sample.connections_accepted, sample.connections_with_data = 500 * sample.time_s, 240 * sample.time_s
    run.check_failures("accepts of server 0 after its insert at 3 s")
    bots["first_syn_s"] += 1
    run.check_invalid("bots of flood[2] started on time")


@pytest.mark.parametrize("limit, failed_names", [(1.6, []), (1.4, ["server core increase"])])
def test_server_core_increase_counts_the_applications_and_not_the_gateways(run, limit, failed_names):
    run.scenario.flood[0].interval_s, run.criteria.max_server_core_increase = (5, 9), limit
    for sample in run.machine.usage_samples:
        flood_s = min(max(0, sample.time_s - 5), 4)
        start_up_s = 50 * min(sample.time_s, 1)
        sample.cpu_seconds |= {"server": start_up_s + 3 * sample.time_s + flood_s, "application": flood_s / 2,
                               "gateway": 9 * flood_s}
    assert run.check_failures(*failed_names).figures.server_core_increase == pytest.approx(1.5)


@pytest.mark.parametrize("leak_time_s", [2, 7])
@pytest.mark.parametrize("leak_count, failed_names", [
    (900, []), (1100, ["flood screened in the worst window"])])
def test_every_second_must_be_screened(run, leak_time_s, leak_count, failed_names):
    run.scenario.lab.filters, run.criteria.min_flood_screened = "dpdk", 0.99
    run.machine.memif_samples = [
        CounterSample(time_s, {"segments_sent": 10**5 * max(0, time_s - 2),
                               "segments_passed": leak_count * (time_s > leak_time_s)})
        for time_s in numpy.arange(0, DURATION_S, 0.5)
    ]
    assert run.check_failures(*failed_names).figures.memif_flood.screened_share > 0.998


def test_demo_reduces_the_load_only_after_a_run_that_was_merely_slow(run):
    assert not is_overloaded(run.judge())
    run.delay_responses(slice(0, 1000), is_impaired=False)
    assert is_overloaded(run.judge())
    run.server_samples[-1].syns += 1
    assert not is_overloaded(run.judge())
    run.server_samples[-1].syns -= 1
    run.connections["outcome"][FIRST_SESSION] = Outcome.RESET
    assert not is_overloaded(run.judge())


def test_acks_that_a_filter_screened_count_as_guesses(run):
    run.server_counters["packets.segment"] = 100
    run.server_counters["connections_accepted"] += 2
    run.check_failures("forged accepts", violated="P3")
    run.machine.node_totals.append(NodeTotals("filter", 0, {"packets.screened": 2 * FLOOD_PACKET_COUNT}))
    assert run.check_failures().figures.forgeries.acks_delivered == FLOOD_PACKET_COUNT
