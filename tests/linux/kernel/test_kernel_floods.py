"""Which SYNs of a flood get cookies."""

import time

import pytest

from support.kernel_host import SERVICE_PORT
from support.linux_clients import run_clients
from support.waiting import wait_until

pytestmark = pytest.mark.root


@pytest.mark.parametrize("mode", ["auto"])
def test_cookies_last_exactly_as_long_as_the_flood(testbed):
    """Linux soon discards the handshakes in a crowded queue, so no client may join it when one expires."""
    def has_half_open_connections():
        return testbed.server.run_command("ss", "-tnH", "state", "syn-recv", f"sport = :{SERVICE_PORT}")

    testbed.server.set_sysctl("net.ipv4.tcp_synack_retries", 0)
    testbed.start_application(backlog=128)
    testbed.start_syntick()
    with testbed.run_flood(rate=1000):
        wait_until(lambda: not has_half_open_connections(), "the half-open connections to expire")
        time.sleep(2.5)  # longer than one hold
        assert all(run_clients(testbed.request_echo))
        assert not has_half_open_connections()
    wait_until(lambda: not any(run_clients(testbed.request_echo)), "Linux to answer again")
