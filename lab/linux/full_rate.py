"""The stages behind the XDP router. Each starts and ends with the filter inserted."""

import signal
import time
from collections.abc import Callable

from harness.waiting import sleep_until
from linux.attempts import MAX_DURATION_S, measure_outage_ms
from linux.calibration import measure_full_rate
from linux.checks import SETTLE_TIME_S, check_load, keep_sessions, restart_daemon, rotate_keys
from linux.testbed import Rates, Testbed

FAULT_FLOOD_SHARE = 0.9
# The servers' CPUs answer only part of this flood, so a client gets in with its retransmission after 1 s.
FAULT_DURATION_S = 0.5
PULSE_COUNT = 4
PULSE_DURATION_S = 1
STANDBY_HOLD_S = 1
PULSE_GAP_S = 2.5
STANDBY_CONNECTION_MULTIPLE = 3
ONSET_MARGIN_S = 0.5
MAX_ONSET_MS = 50


def start_full_rate(testbed: Testbed) -> None:
    """a new fleet, behind a router that forwards in XDP"""
    testbed.start_hosts()
    fleet, settings = testbed.fleet, testbed.settings
    fleet.create_keyring()
    fleet.router.wait_for_group_size(len(fleet.servers))
    for node in fleet.nodes:
        node.wait_until_ready()
    fleet.insert_filter()
    testbed.results.add_check("fleet", True, f"{len(fleet.servers)} servers are ready behind the filter")
    if not settings.filtered_rates.flood_rate:
        settings.filtered_rates = measure_full_rate(testbed)


def run_full_rate(testbed: Testbed) -> None:
    """kernel sockets during the fastest flood that the senders sustain"""
    for name, layout in (("client-like SYNs", "client_mix"), ("SYNs without options", "no_options")):
        with testbed.apply_load(testbed.settings.filtered_rates, layout=layout) as load:
            with keep_sessions(testbed, name):
                time.sleep(testbed.settings.duration_s)
        check_load(testbed, name, load, allows_refusals=True)


def run_full_rate_faults(testbed: Testbed) -> None:
    """a removal, an insertion, a pause, a crash and a rotation"""
    fleet, rates = testbed.fleet, testbed.settings.filtered_rates
    intervals = []

    def apply_fault(name: str, begin: Callable[[], object], end: Callable[[], object]) -> None:
        testbed.results.print_progress(name)
        start_ns = time.monotonic_ns()
        begin()
        time.sleep(max(0, FAULT_DURATION_S - (time.monotonic_ns() - start_ns) / 1e9))
        end()
        time.sleep(2 * SETTLE_TIME_S)
        intervals.append((name, start_ns, time.monotonic_ns()))

    def route_filter(command: str) -> None:
        """`syntick remove` and `insert` would spend seconds on their checks."""
        router = fleet.router
        router.namespace.run_command(*router.filter_route, command, fleet.filter.host.addresses[0])

    def kill_filter() -> None:
        testbed.launcher.kill_process(fleet.filter.daemon)
        fleet.filter.start_daemon()

    rates = Rates(FAULT_FLOOD_SHARE * rates.flood_rate, rates.connection_rate)
    with testbed.apply_load(rates, is_filtered=False) as load, keep_sessions(testbed, "all faults"):
        apply_fault("removal and insertion", lambda: route_filter("remove"), lambda: route_filter("insert"))
        apply_fault("SIGSTOP and SIGCONT", lambda: fleet.filter.daemon.send_signal(signal.SIGSTOP),
                    lambda: fleet.filter.daemon.send_signal(signal.SIGCONT))
        apply_fault("SIGKILL and restart", kill_filter, fleet.filter.wait_until_ready)
        rotate_keys(testbed)
    for name, start_ns, end_ns in intervals:
        outage_ms = measure_outage_ms(load.records, start_ns, end_ns)
        testbed.results.print_progress(f"{name}: most connections retransmitted for {outage_ms:.0f} ms")
    check_load(testbed, "all faults", load, allows_refusals=True)


def run_pulses(testbed: Testbed) -> None:
    """a filter on standby, and pulses that no operator answers"""
    node, rates = testbed.fleet.filter, testbed.settings.filtered_rates
    node.arguments += ("--standby-rate", round(STANDBY_CONNECTION_MULTIPLE * rates.connection_rate),
                       "--standby-hold-s", STANDBY_HOLD_S)
    restart_daemon(testbed, node)
    period_s = PULSE_DURATION_S + PULSE_GAP_S
    passed_counts = []

    def count_passed_syns(at_time: float) -> int:
        sleep_until(at_time)
        return int(node.fetch_status()["counters"]["packets"]["standby"])

    first_pulse_s = PULSE_GAP_S + 2 * SETTLE_TIME_S  # once the sessions are open
    with (testbed.apply_load(rates, is_filtered=False, pulse_s=[PULSE_DURATION_S, PULSE_GAP_S],
                             interval_s=[first_pulse_s, MAX_DURATION_S]) as load,
          keep_sessions(testbed, "pulses")):
        for index in range(PULSE_COUNT):
            onset_time = load.start_time + first_pulse_s + index * period_s
            old_count = count_passed_syns(onset_time - ONSET_MARGIN_S)
            passed_counts.append(count_passed_syns(onset_time + PULSE_DURATION_S) - old_count)
    check_load(testbed, "pulses", load, allows_refusals=True)
    # Before each onset the filter must pass the clients' SYNs.
    client_count = ONSET_MARGIN_S * rates.connection_rate
    onset_ms = 1000 * (max(passed_counts) - client_count) / rates.flood_rate
    testbed.results.add_check("standby", min(passed_counts) > client_count / 2,
                              f"around each onset it passed {passed_counts} SYNs", is_speed=True)
    testbed.results.add_check("onset", onset_ms <= MAX_ONSET_MS,
                              f"passed at most {onset_ms:.1f} ms of a pulse (limit {MAX_ONSET_MS} ms)",
                              is_speed=True)


FULL_RATE_STAGES = {"full-rate": run_full_rate, "full-rate-faults": run_full_rate_faults,
                    "pulses": run_pulses}
