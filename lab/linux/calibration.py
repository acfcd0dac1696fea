"""Finds the highest load that the machine sustains. The clients' success plays no part in the search."""

from linux.testbed import Rates, Testbed
from runner.process import LabError

TRIAL_DURATION_S = 2
MAX_TRIAL_COUNT = 16
# The connection rate is lowered only if this many lower flood rates did not let the clients keep up.
FLOOD_ONLY_TRIAL_COUNT = 3
RATE_FACTOR = 0.8
# At the end of a trial, so a path whose queues hold more than 2 ms of the flood also falls short.
MIN_ANSWERED_SHARE = 0.999
# More than one core can send.
UNLIMITED_RATE_PER_CPU = 1e6


def get_unlimited_rate(testbed: Testbed) -> float:
    return UNLIMITED_RATE_PER_CPU * len(testbed.settings.placement.router_cpus)


def _lower_rate(rate: float) -> float:
    return float(f"{rate * RATE_FACTOR:.2g}")


def _find_sustained_rates(testbed: Testbed, path_name: str, rates: Rates) -> Rates:
    """Lower `rates` until both generators keep their schedules and the current path answers the flood.

    The result is one step lower still. Stages last longer than a trial, a virtual CPU's speed varies during
    that time, and they also run sessions and restart processes.
    """
    for trial_index in range(MAX_TRIAL_COUNT):
        load = testbed.measure_load(TRIAL_DURATION_S, rates)
        testbed.results.print_progress(f"{path_name}: {load.flood}; {load.attempts.started_share:.1%} of "
                                       f"{rates.connection_rate:,.0f} connections/s on time")
        if load.is_generated() and load.flood.syn_ack_rate >= MIN_ANSWERED_SHARE * load.flood.sent_rate:
            return Rates(_lower_rate(rates.flood_rate), rates.connection_rate)
        keeps_connections = load.attempts.is_on_schedule() or trial_index < FLOOD_ONLY_TRIAL_COUNT
        rates = Rates(_lower_rate(rates.flood_rate),
                      rates.connection_rate if keeps_connections else _lower_rate(rates.connection_rate))
    raise LabError(f"this machine does not sustain {rates}; pass --flood-rate and --connection-rate")


def find_filtered_rates(testbed: Testbed, connection_rate: float) -> Rates:
    """Search downwards from what the inserted filter answers of an unlimited flood."""
    load = testbed.measure_load(TRIAL_DURATION_S, Rates(get_unlimited_rate(testbed), connection_rate))
    testbed.results.print_progress(f"unlimited flood: {load.flood}")
    first_rates = Rates(_lower_rate(load.flood.syn_ack_rate), connection_rate)
    return _find_sustained_rates(testbed, "with the filter", first_rates)


def find_direct_rates(testbed: Testbed, filtered_rates: Rates) -> Rates:
    """Search for the rates of the servers alone, up to `filtered_rates`."""
    first_rates = Rates(filtered_rates.flood_rate / RATE_FACTOR, filtered_rates.connection_rate)
    return _find_sustained_rates(testbed, "without it", first_rates)
