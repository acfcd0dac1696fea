"""The server in a guest, with the driver's default offloads."""

import signal

import pytest

from drivers.images import KERNELS
from drivers.traffic import keep_sessions_busy, send_every_segment_size
from support.waiting import wait_until

pytestmark = [pytest.mark.root, pytest.mark.drivers]


def check_cookie_connections(testbed, server, filter_node):
    """The server opens exactly one connection for each SYN that the filter does not bypass."""
    def count_connections():
        return (server.get_counters()["connections_accepted"]
                + filter_node.get_counters().get("bypassed_syns", 0))

    expected_count = count_connections() + testbed.check_connections()
    wait_until(lambda: count_connections() >= expected_count, f"{expected_count} connections")
    assert server.get_counters()["connections_accepted"] <= expected_count


@pytest.mark.parametrize("link_kind", ["igb", "virtio", "bond"])
@pytest.mark.parametrize("kernel_name", KERNELS)
def test_server_accepts_connections_with_and_without_a_filter(boot_testbed, kernel_name, link_kind):
    testbed = boot_testbed(kernel_name, link_kind, "server")
    server = testbed.start_node("server")
    filter_node = testbed.start_node("filter")
    testbed.check_connections()

    with keep_sessions_busy(testbed):
        testbed.set_diversion(True)
        check_cookie_connections(testbed, server, filter_node)
        server.stop(signal.SIGKILL)
        server = testbed.start_node("server")
        check_cookie_connections(testbed, server, filter_node)
    send_every_segment_size(testbed)
    testbed.set_diversion(False)
    testbed.check_connections()


@pytest.mark.parametrize("link_kind", ["igb", "virtio", "bond"])
def test_xdp_program_answers_syns_across_a_restart(boot_testbed, link_kind):
    def check_xdp_connections(server):
        assert server.get_status()["xdp"]["problem"] is None
        wait_until(lambda: testbed.check_connections(10) < server.get_counters()["xdp_frames"]["answered"],
                   "XDP to answer")

    arguments = ("server", "--xdp", "--syn-cookies", "always")
    testbed = boot_testbed("6.12", link_kind, "server")
    server = testbed.start_node(*arguments)
    with keep_sessions_busy(testbed):
        check_xdp_connections(server)
        server.stop(signal.SIGKILL)
        testbed.check_connections()
        check_xdp_connections(testbed.start_node(*arguments))
