"""Fits a test's connection rate to an emulated guest."""

import time
import timeit

from drivers.guest import is_in_guest
from support.kernel_host import SERVICE_IPV4


def select_client_rate(testbed, max_rate):
    """Return `max_rate`, unless stock Linux serves less in this guest. Call it before syntick starts.

    The least CPU time of a request counts, so that a busy host or a long path keeps the full load.
    """
    if not is_in_guest():
        return max_rate
    cpu_times_s = timeit.repeat(lambda: testbed.request_echo(SERVICE_IPV4), timer=time.process_time,
                                repeat=20, number=1)
    stock_rate = 1 / min(cpu_times_s)
    return max_rate if stock_rate > max_rate else stock_rate / 5
