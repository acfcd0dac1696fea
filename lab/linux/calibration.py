"""Finds the highest load that the machine sustains. The clients' success plays no part in the search."""

import time

from harness.errors import LabError
from harness.host import read_idle_seconds
from linux.sessions import Sessions
from linux.testbed import Rates, Testbed

FULL_CONNECTION_RATE = 30_000
TRIAL_DURATION_S = 2
MAX_TRIAL_COUNT = 16
# The connection rate is lowered only if this many lower flood rates left clients or servers short of time.
FLOOD_ONLY_TRIAL_COUNT = 3
RATE_FACTOR = 0.8
# At the end of a trial, so a path whose queues hold more than 5 ms of the flood also falls short.
MIN_ANSWERED_SHARE = 0.9975
# Softirqs come before processes, so a server answers a flood that leaves nginx and BIRD no CPU time.
MIN_SERVER_IDLE_SHARE = 0.15
# Behind the XDP router the senders are the limit. At 0.9 they fall 1 to 4% short of their schedule.
FULL_RATE_FACTOR = 0.75
# More than one core can send.
UNLIMITED_RATE_PER_CPU = 1e6


def get_unlimited_rate(testbed: Testbed) -> float:
    return UNLIMITED_RATE_PER_CPU * len(testbed.settings.placement.router_cpus)


def measure_idle_share(cpus: list[int], duration_s: float) -> float:
    old_idle_s = read_idle_seconds(cpus)
    time.sleep(duration_s)
    return (read_idle_seconds(cpus) - old_idle_s) / duration_s


def _lower_rate(rate: float) -> float:
    return float(f"{rate * RATE_FACTOR:.2g}")


def _find_sustained_rates(testbed: Testbed, path_name: str, rates: Rates, is_filtered: bool) -> Rates:
    """Lower `rates` until both generators keep their schedules and the current path answers the flood.

    The result is one step lower still. Stages last longer than a trial, a virtual CPU's speed varies during
    that time, and they also restart processes.
    """
    for trial_index in range(MAX_TRIAL_COUNT):
        old_drop_count = testbed.network.count_server_drops()
        with testbed.apply_load(rates, is_filtered) as load:
            idle_share = measure_idle_share(testbed.settings.placement.server_cpus, TRIAL_DURATION_S)
        # Linux's retransmitted SYN-ACKs would hide these.
        drop_rate = (testbed.network.count_server_drops() - old_drop_count) / TRIAL_DURATION_S
        answered_rate = min(load.flood.syn_ack_rate, load.flood.sent_rate - drop_rate)
        testbed.results.print_progress(f"{path_name}: {load.flood}; {load.attempts.started_share:.1%} of "
                                       f"{rates.connection_rate:,.0f} connections/s on time; "
                                       f"servers {idle_share:.0%} idle")
        has_spare_time = load.attempts.is_on_schedule() and idle_share >= MIN_SERVER_IDLE_SHARE
        is_answered = answered_rate >= MIN_ANSWERED_SHARE * load.flood.sent_rate
        if load.is_generated() and has_spare_time and is_answered:
            return Rates(_lower_rate(rates.flood_rate), rates.connection_rate)
        keeps_connections = has_spare_time or trial_index < FLOOD_ONLY_TRIAL_COUNT
        rates = Rates(_lower_rate(rates.flood_rate),
                      rates.connection_rate if keeps_connections else _lower_rate(rates.connection_rate))
    raise LabError(f"this machine does not sustain {rates}; pass --flood-rate and --connection-rate")


def calibrate_rates(testbed: Testbed) -> None:
    """Set the rates of `testbed.settings`, starting from what the filter answers of an unlimited flood."""
    settings = testbed.settings
    connection_rate = settings.filtered_rates.connection_rate
    testbed.fleet.insert_filter()
    load = testbed.measure_load(TRIAL_DURATION_S, Rates(get_unlimited_rate(testbed), connection_rate))
    testbed.results.print_progress(f"unlimited flood: {load.flood}")
    # On a small machine the stages' sessions are a large part of the load.
    sessions = Sessions(testbed.network.workstation.namespace, settings.server_count)
    rates = settings.filtered_rates = _find_sustained_rates(
        testbed, "with the filter", Rates(_lower_rate(load.flood.syn_ack_rate), connection_rate), True)
    testbed.fleet.remove_filter()
    settings.direct_rates = _find_sustained_rates(
        testbed, "without it", Rates(rates.flood_rate / RATE_FACTOR, rates.connection_rate), False)
    lowest_rate = settings.direct_rates.connection_rate
    testbed.results.add_check("connection rate", not lowest_rate < FULL_CONNECTION_RATE <= connection_rate,
                              f"the machine sustains {lowest_rate:,.0f} of {connection_rate:,.0f}/s",
                              is_speed=True, failure_verdict="invalid")
    summary = sessions.finish_sessions()
    testbed.results.add_check("sessions", not summary.errors, summary)
    testbed.results.print_progress(f"the flood is {rates.flood_rate:,.0f} SYN/s, and "
                                   f"{settings.direct_rates.flood_rate:,.0f} without the filter")


def measure_full_rate(testbed: Testbed) -> Rates:
    connection_rate = testbed.settings.filtered_rates.connection_rate
    load = testbed.measure_load(2 * TRIAL_DURATION_S, Rates(get_unlimited_rate(testbed), connection_rate))
    testbed.results.print_progress(f"unlimited flood: {load.flood}")
    return Rates(float(f"{FULL_RATE_FACTOR * load.flood.syn_ack_rate:.2g}"), connection_rate)
