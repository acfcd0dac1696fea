"""Finds the highest load that the machine sustains. The clients' success plays no part in the search."""

from linux.testbed import Testbed
from runner.process import LabError

TRIAL_DURATION_S = 1.5
MAX_TRIAL_COUNT = 16
# The connection rate is lowered only if this many lower flood rates did not let the clients keep up.
FLOOD_ONLY_TRIAL_COUNT = 3
RATE_FACTOR = 0.85
MIN_ANSWERED_SHARE = 0.995
# More than one core can send.
UNLIMITED_RATE_PER_CPU = 1e6


def get_unlimited_rate(testbed: Testbed) -> float:
    return UNLIMITED_RATE_PER_CPU * len(testbed.settings.flood_cpus)


def find_flood_rate(testbed: Testbed, path_name: str) -> float:
    """Return the highest rate that is both sent and answered on the current path, beside the connections."""
    settings, results = testbed.settings, testbed.results
    load = testbed.measure_load(TRIAL_DURATION_S, get_unlimited_rate(testbed))
    results.print_progress(f"{path_name}, unlimited: {load.flood}")
    rate = load.flood.syn_ack_rate
    for trial_index in range(MAX_TRIAL_COUNT):
        rate = float(f"{rate * RATE_FACTOR:.2g}")
        load = testbed.measure_load(TRIAL_DURATION_S, rate)
        results.print_progress(f"{path_name}: {load.flood}; {load.attempts.started_share:.1%} of "
                               f"{settings.connection_rate:,.0f} connections/s on time")
        if load.is_generated() and load.flood.syn_ack_rate >= MIN_ANSWERED_SHARE * load.flood.sent_rate:
            return rate
        if not load.attempts.is_on_schedule() and trial_index >= FLOOD_ONLY_TRIAL_COUNT:
            settings.connection_rate = round(settings.connection_rate * RATE_FACTOR)
    raise LabError(f"this machine does not sustain a flood of {rate:,.0f} frames/s; pass --flood-rate")
