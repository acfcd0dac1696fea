"""Clients' workloads that the tests of both nodes share."""

import contextlib
import functools
import socket

from drivers.testbed import SERVICE_ADDRESSES
from support.background import repeat_in_background
from support.kernel_host import check_echo

SESSION_COUNT = 8
SESSION_INTERVAL_S = 0.005


def send_every_segment_size(testbed):
    for address in SERVICE_ADDRESSES:
        with testbed.connect(address) as connection:
            for size in range(1, connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG) + 1):
                check_echo(connection, size)
            check_echo(connection, 100_000)


@contextlib.contextmanager
def keep_sessions_busy(testbed):
    """Exchange data on SESSION_COUNT connections during the `with` block, and fail if one breaks."""
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(testbed.connect(address))
                       for address in SERVICE_ADDRESSES * (SESSION_COUNT // 2)]
        for connection in connections:
            request_echo = functools.partial(check_echo, connection, 1200)
            stack.enter_context(repeat_in_background(request_echo, SESSION_INTERVAL_S))
        yield
