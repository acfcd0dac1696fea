"""Fits a test's connection rate to the machine, which may be an emulated guest."""

import timeit

from support.kernel_host import SERVICE_IPV4


def select_client_rate(testbed, max_rate):
    """Return `max_rate`, unless stock Linux serves less here. Call it before syntick starts.

    The fastest request counts, so that a busy host keeps the full load.
    """
    stock_rate = 1 / min(timeit.repeat(lambda: testbed.request_echo(SERVICE_IPV4), repeat=50, number=1))
    return max_rate if stock_rate > 500 else min(max_rate, stock_rate / 5)
