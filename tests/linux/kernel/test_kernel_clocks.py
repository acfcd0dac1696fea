"""Cookie connections do not depend on the wall clock's continuity, and start with their path's RTT."""

import signal
import socket
import struct

import pytest

from harness.clock import FakeClock
from support.cookie_modes import beside_stock, force_cookies
from support.kernel_host import check_echo
from support.linux_clients import has_cookie, run_clients
from support.packet_relay import DROP
from support.processes import run_syntick
from support.routed_host import AUTO, STOCK
from support.waiting import wait_until

pytestmark = pytest.mark.root

NO_DELAY = (socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)


@pytest.mark.parametrize("mode", [STOCK, AUTO])
@pytest.mark.parametrize("clock_error_s, is_process_down, is_rotating", [
    (300, False, False), (-86400, True, True), pytest.param(-300, False, True, marks=pytest.mark.slow)])
def test_handshakes_in_flight_survive_the_correction_of_the_clock(
        relayed_testbed, keyring_path, tmp_path, clock_error_s, is_process_down, is_rotating):
    """No filter: until the correction, the server could accept none of its cookies."""
    testbed, clock = relayed_testbed, FakeClock(tmp_path / "clock", clock_error_s)
    if is_rotating:
        run_syntick("keys", "stage", "--keyring", keyring_path)
    testbed.start_application()
    testbed.start_syntick(environment=clock.environment)
    testbed.relay.rule = lambda segment: 0 if segment.is_syn else DROP
    with force_cookies(testbed):
        clients = run_clients(testbed.connect)
    assert all(map(has_cookie, clients)) == (testbed.mode != "stock")

    if testbed.node and is_process_down:
        testbed.node.stop(signal.SIGKILL)
        testbed.start_server()
    elif testbed.node:
        clock.set_offset(0)
        wait_until(lambda: testbed.node.get_status()["clock"]["step_count"], "the clock step")
    # A request's second segment overtakes its first, which Linux's own cookies do not survive.
    testbed.relay.rule = lambda segment: 0.05 * (testbed.mode != "stock" and segment.payload_size > 1000)
    for client in clients:
        client.setsockopt(*NO_DELAY)
        check_echo(client, 1800)


@beside_stock
@pytest.mark.parametrize("round_trip_s", [0.03, 0.3, pytest.param(0.7, marks=pytest.mark.slow)])
def test_first_rtt_sample_is_that_of_the_path(create_testbed, round_trip_s):
    """BBR limits its window by the minimum RTT. Without a sample, a lost first reply takes a second."""
    def get_min_rtt_s(connection):
        data = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 152)
        return struct.unpack("148xI", data)[0] / 1e6

    testbed = create_testbed(round_trip_s=round_trip_s)
    listener = testbed.create_listener()
    testbed.start_syntick()
    with force_cookies(testbed):
        clients = {client.getsockname()[1]: client for client in run_clients(testbed.connect)}
    for _ in clients:
        connection, peer = listener.accept()
        with connection:
            assert round_trip_s - 0.07 <= get_min_rtt_s(connection) < get_min_rtt_s(clients[peer[1]]) + 0.1
