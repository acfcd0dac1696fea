"""The stage in which the flood exceeds what the filter can answer."""

import time

from linux.attempts import MIN_GENERATED_SHARE
from linux.testbed import FloodSummary, Testbed

FIRST_RATE = 500_000  # one CPU answers more
RATE_FACTOR = 1.1
TRIAL_DURATION_S = 1
LOAD_FACTOR = 1.5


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


def run_overload(testbed: Testbed) -> None:
    """BFD on the only queue of a saturated filter"""
    fleet, max_rate = testbed.fleet, testbed.settings.filtered_rates.flood_rate
    fleet.remove_filter()
    testbed.network.confine_filter()
    fleet.insert_filter()
    capacity = _measure_capacity(testbed, max_rate)
    flood = _run_flood(testbed, min(max_rate, LOAD_FACTOR * capacity), testbed.settings.duration_s)
    testbed.results.add_check("saturation", flood.sent_rate >= MIN_GENERATED_SHARE * LOAD_FACTOR * capacity,
                              f"{flood}; the capacity is {capacity:,.0f}", is_speed=True,
                              failure_verdict="invalid")
