"""Finds the highest load that the machine sustains. The clients' success plays no part in the search."""

from linux.testbed import Testbed
from runner.process import LabError

TRIAL_DURATION_S = 2
MAX_TRIAL_COUNT = 12
RATE_FACTOR = 0.85
MIN_ANSWERED_SHARE = 0.99
# More than one core can send.
UNLIMITED_RATE_PER_CPU = 1e6


def get_unlimited_rate(testbed: Testbed) -> float:
    return UNLIMITED_RATE_PER_CPU * len(testbed.settings.flood_cpus)


def find_flood_rate(testbed: Testbed) -> float:
    """Return the highest rate that is sent and answered. Lowers the connection rate if the clients lag."""
    settings = testbed.settings
    load = testbed.measure_load(TRIAL_DURATION_S, get_unlimited_rate(testbed))
    testbed.results.print_progress(f"without a limit: {load.flood}")
    rate = load.flood.syn_ack_rate
    for _ in range(MAX_TRIAL_COUNT):
        rate = float(f"{rate * RATE_FACTOR:.2g}")
        load = testbed.measure_load(TRIAL_DURATION_S, rate)
        testbed.results.print_progress(f"at {rate:,.0f}/s: {load.flood}; {load.attempts.started_share:.1%} "
                                       f"of {settings.connection_rate:,.0f} connections/s started on time")
        if load.is_generated() and load.flood.syn_ack_rate >= MIN_ANSWERED_SHARE * load.flood.sent_rate:
            return rate
        if not load.attempts.is_on_schedule():
            settings.connection_rate = round(settings.connection_rate * RATE_FACTOR)
    raise LabError(f"this machine does not sustain a flood of {rate:,.0f} frames/s; pass --flood-rate")
