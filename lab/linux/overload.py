"""The stage in which the flood exceeds what the filter can answer."""

import time

from harness.waiting import wait_until
from linux.testbed import Testbed

FIRST_RATE = 500_000  # one CPU answers more
RATE_FACTOR = 1.1
TRIAL_DURATION_S = 1
TARGET_SHED_SHARE = 1 / 3


def _measure_shed_share(testbed: Testbed, rate: float, duration_s: float) -> float:
    def count_syns() -> tuple[int, int]:
        packets = wait_until(testbed.fleet.filter.fetch_status, "the filter answers")["counters"]["packets"]
        return packets["shed"], packets["shed"] + packets["syn_answered"]

    old_counts = count_syns()
    with testbed.start_flood(rate):
        time.sleep(duration_s)
    shed_count, syn_count = (new - old for new, old in zip(count_syns(), old_counts))
    return shed_count / max(1, syn_count)


def run_overload(testbed: Testbed) -> None:
    """BFD on the only queue of a saturated filter"""
    fleet, max_rate = testbed.fleet, testbed.settings.filtered_rates.flood_rate
    fleet.remove_filter()
    testbed.network.confine_filter()
    fleet.insert_filter()
    rate = min(FIRST_RATE, max_rate)
    while rate < max_rate and _measure_shed_share(testbed, rate, TRIAL_DURATION_S) < TARGET_SHED_SHARE:
        rate *= RATE_FACTOR
    share = _measure_shed_share(testbed, rate, testbed.settings.duration_s)
    testbed.results.add_check("saturation", share > 0, f"one CPU shed {share:.1%} of {rate:,.0f} SYN/s",
                              is_speed=True, failure_verdict="invalid")
