"""The stages in which the flood takes all the CPU time of the filter, or of the servers."""

import time

from linux.attempts import MIN_GENERATED_SHARE
from linux.calibration import MIN_SERVER_IDLE_SHARE, measure_idle_share
from linux.checks import keep_sessions
from linux.testbed import FloodSummary, Rates, Testbed

FIRST_RATE = 500_000  # one CPU answers more
RATE_FACTOR = 1.1
TRIAL_DURATION_S = 1
LOAD_FACTOR = 1.5
MAX_STARVED_IDLE_SHARE = 0.02
# With the default duration, 40 s.
STARVATION_DURATION_MULTIPLE = 8


def _run_flood(testbed: Testbed, rate: float, duration_s: float) -> FloodSummary:
    with testbed.start_flood(rate) as flood:
        time.sleep(duration_s)
        return FloodSummary.parse_event(flood.request_report())


def _measure_capacity(testbed: Testbed, max_rate: float) -> float:
    """Return the highest reply rate. An unlimited flood would exceed even the rate at which the CPU drops."""
    rate = min(FIRST_RATE, max_rate)
    capacity = _run_flood(testbed, rate, TRIAL_DURATION_S).syn_ack_rate
    while (rate := rate * RATE_FACTOR) < min(max_rate, LOAD_FACTOR * capacity):
        capacity = max(capacity, _run_flood(testbed, rate, TRIAL_DURATION_S).syn_ack_rate)
    return capacity


def _count_shed_syns(testbed: Testbed) -> int:
    return int(testbed.fleet.filter.fetch_status()["counters"]["packets"]["shed"])


def run_overload(testbed: Testbed) -> None:
    """BFD and sessions on the only queue of a saturated filter"""
    fleet, max_rate = testbed.fleet, testbed.settings.filtered_rates.flood_rate
    fleet.remove_filter()
    testbed.network.confine_filter()
    fleet.insert_filter()
    capacity = _measure_capacity(testbed, max_rate)
    old_shed_count = _count_shed_syns(testbed)
    with keep_sessions(testbed, "overload"):
        flood = _run_flood(testbed, min(max_rate, LOAD_FACTOR * capacity), testbed.settings.duration_s)
    is_saturated = flood.sent_rate >= MIN_GENERATED_SHARE * LOAD_FACTOR * capacity
    testbed.results.add_check("saturation", is_saturated, f"{flood}; the capacity is {capacity:,.0f}",
                              is_speed=True, failure_verdict="invalid")
    if is_saturated:
        shed_count = _count_shed_syns(testbed) - old_shed_count
        testbed.results.add_check("shedding", shed_count > 0, f"{shed_count:,} SYNs")


def run_starvation(testbed: Testbed) -> None:
    """sessions on servers to which the flood leaves no idle time"""
    settings, servers = testbed.settings, testbed.network.servers
    rates, max_rate = settings.direct_rates, settings.filtered_rates.flood_rate
    cpus, original_cpus = settings.placement.server_cpus, [server.namespace.cpus for server in servers]

    def measure_under_load(duration_s: float) -> float:
        with testbed.apply_load(rates, is_filtered=False):
            return measure_idle_share(cpus, duration_s)

    with keep_sessions(testbed, "starvation"):
        while (idle_share := measure_under_load(TRIAL_DURATION_S)) > MAX_STARVED_IDLE_SHARE:
            if rates.flood_rate < max_rate:
                rates = Rates(min(max_rate, rates.flood_rate * RATE_FACTOR), rates.connection_rate)
            elif len(cpus) > 1:
                # The senders are at their limit, so the servers share the CPUs that they keep busy.
                cpus = cpus[:max(1, int(len(cpus) * (1 - idle_share)))]
                for server in servers:
                    server.set_cpus(cpus)
            else:
                break
        idle_share = measure_under_load(STARVATION_DURATION_MULTIPLE * settings.duration_s)
        for server, server_cpus in zip(servers, original_cpus):
            server.set_cpus(server_cpus)
    testbed.results.add_check("saturation", idle_share < MIN_SERVER_IDLE_SHARE,
                              f"the servers' {len(cpus)} CPUs were {idle_share:.0%} idle at "
                              f"{rates.flood_rate:,.0f} SYN/s", is_speed=True, failure_verdict="invalid")
