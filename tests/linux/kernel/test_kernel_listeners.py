"""Listeners that cannot accept a cookie. They use MPTCP, which a development machine may have disabled."""

import socket

import pytest

from support.kernel_host import close_listener
from support.linux_clients import run_clients
from support.routed_host import ONLY_IN_GUEST

pytestmark = [pytest.mark.root, *ONLY_IN_GUEST]


@pytest.mark.parametrize("mode", ["stock", "always"])
def test_mptcp_listener_serves_everyone(testbed):
    listener = testbed.create_listener()
    testbed.start_syntick()
    close_listener(listener)
    testbed.start_application(protocol=socket.IPPROTO_MPTCP)
    assert not any(run_clients(testbed.request_echo))
