"""Runs a test beside stock Linux, with the server's own cookies under a flood, and behind a filter."""

import contextlib

import pytest

from support.routed_host import AUTO, FILTER, STOCK

beside_stock = pytest.mark.parametrize("mode", [STOCK, AUTO, FILTER])


@contextlib.contextmanager
def force_cookies(testbed):
    """New connections get a cookie: Linux's own, the flooded server's, or the filter's.

    The listener's backlog must be at most 1024.
    """
    if testbed.mode == "stock":
        testbed.server.set_sysctl("net.ipv4.tcp_syncookies", 2)
    with testbed.run_flood(500) if testbed.mode == "auto" else contextlib.nullcontext():
        yield
