"""The stages behind the XDP router. Each starts and ends with the filter inserted."""

import signal
import time

from harness.waiting import sleep_until
from linux.attempts import MAX_DURATION_S
from linux.bans import check_ban
from linux.calibration import measure_full_rate
from linux.checks import SETTLE_TIME_S, check_load, keep_sessions, restart_daemons, rotate_keys, start_daemons
from linux.overload import run_overload
from linux.testbed import Rates, Testbed
from linux.xdp_router import count_server_syn_acks

FAULT_FLOOD_SHARE = 0.9
# The servers' CPUs answer only part of this flood, so a client gets in with its retransmission after 1 s.
REMOVAL_DURATION_S = 0.5
REMOVAL_MEASUREMENT_S = 3
DEFAULT_VALIDITY_S = 120
MAX_PAUSE_S = 30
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
    fleet.router.wait_for_server_count(len(fleet.servers))
    for node in fleet.nodes:
        node.wait_until_ready()
    fleet.start_watch()
    fleet.insert_filter()
    testbed.results.add_check("fleet", True, f"{len(fleet.servers)} servers are ready behind the filter")
    if not settings.filtered_rates.flood_rate:
        settings.filtered_rates = measure_full_rate(testbed)


def run_full_rate(testbed: Testbed) -> None:
    """kernel sockets during the fastest flood that the senders sustain, and a ban on a client's SYNs"""
    for name, layout in (("client-like SYNs", "client_mix"), ("SYNs without options", "no_options")):
        with testbed.apply_load(testbed.settings.filtered_rates, layout=layout) as load:
            with keep_sessions(testbed, name):
                check_ban(testbed)
        check_load(testbed, name, load, allows_refusals=True)


def _check_process_faults(testbed: Testbed, rates: Rates) -> None:
    node = testbed.fleet.filter
    old_syn_count = count_server_syn_acks(testbed.network)
    old_bfd_failure_count = testbed.fleet.router.count_bfd_failures()
    with testbed.apply_load(rates) as load, keep_sessions(testbed, "process faults"):
        rotate_keys(testbed, "--validity-s", DEFAULT_VALIDITY_S)
        pause_s = min(MAX_PAUSE_S, 6 * testbed.settings.duration_s)
        testbed.results.print_progress(f"SIGSTOP for {pause_s:g} s")
        node.daemon.send_signal(signal.SIGSTOP)
        time.sleep(pause_s)
        node.daemon.send_signal(signal.SIGCONT)
        time.sleep(SETTLE_TIME_S)
        testbed.results.print_progress("SIGKILL and restart")
        testbed.launcher.kill_process(node.daemon)
        time.sleep(SETTLE_TIME_S)
        start_daemons(node)
        testbed.results.print_progress("SIGTERM and a new program, as in an upgrade")
        restart_daemons(testbed, node)
    check_load(testbed, "process faults", load)
    syn_count = count_server_syn_acks(testbed.network) - old_syn_count
    # BFD removes a filter that lacks CPU time.
    testbed.results.add_check("process faults, servers", syn_count == 0, f"{syn_count:,} SYNs reached them",
                              is_speed=testbed.fleet.router.count_bfd_failures() > old_bfd_failure_count)
    testbed.results.add_check("process faults, clients", load.attempts.retransmitted_count == 0,
                              f"{load.attempts.retransmitted_count:,} retransmitted", is_speed=True)


def _check_removal(testbed: Testbed, rates: Rates) -> None:
    def route_filter(command: str) -> None:
        """`syntick remove` and `insert` would spend seconds on their checks."""
        testbed.fleet.router.run_route_command(command, testbed.fleet.filter.host.addresses[0])

    old_syn_count = count_server_syn_acks(testbed.network)
    with testbed.apply_load(rates, is_filtered=False) as load, keep_sessions(testbed, "removal"):
        start_time = time.monotonic()
        route_filter("remove")
        sleep_until(start_time + REMOVAL_DURATION_S)
        route_filter("insert")
        time.sleep(REMOVAL_MEASUREMENT_S)
    check_load(testbed, "removal", load, allows_refusals=True)
    syn_count = count_server_syn_acks(testbed.network) - old_syn_count
    testbed.results.add_check("removal, servers", syn_count > 0, f"answered {syn_count:,} SYNs")


def run_full_rate_faults(testbed: Testbed) -> None:
    """a rotation; a pause, a crash and a restart of the filter's process; a removal and an insertion"""
    rates = testbed.settings.filtered_rates
    _check_process_faults(testbed, rates)
    _check_removal(testbed, Rates(FAULT_FLOOD_SHARE * rates.flood_rate, rates.connection_rate))


def run_pulses(testbed: Testbed) -> None:
    """a filter on standby, and pulses that no operator answers"""
    node, rates = testbed.fleet.filter, testbed.settings.filtered_rates
    node.arguments += ("--standby-rate", round(STANDBY_CONNECTION_MULTIPLE * rates.connection_rate),
                       "--standby-hold-s", STANDBY_HOLD_S)
    restart_daemons(testbed, node)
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


# "overload" is last, because it leaves the filter with one queue.
FULL_RATE_STAGES = {"full-rate": run_full_rate, "full-rate-faults": run_full_rate_faults,
                    "pulses": run_pulses, "overload": run_overload}
