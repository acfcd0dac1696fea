"""The filter in a guest, between real clients and a real server. One boot serves all checks of a case."""

import signal
import time

import pytest

from drivers.images import KERNELS
from drivers.testbed import LINK_CARDS, MTU
from drivers.traffic import keep_sessions_busy, send_every_segment_size

pytestmark = [pytest.mark.root, pytest.mark.drivers]

PAUSE_DURATION_S = 0.5


def check_handshakes(testbed, node):
    answered_count = node.get_counters()["packets"]["syn_answered"]
    connection_count = testbed.check_connections()
    assert node.get_counters()["packets"]["syn_answered"] - answered_count >= connection_count


def check_handshakes_without_the_process(testbed, server):
    accepted_count = server.get_counters()["connections_accepted"]
    connection_count = testbed.check_connections(5)
    assert server.get_counters()["connections_accepted"] - accepted_count == connection_count


def check_frame_sizes(testbed):
    with testbed.capture_sessions() as capture:
        send_every_segment_size(testbed)
        assert capture.get_lost_sizes() == []
    empty_segment_size = 52  # IPv4, with timestamps
    assert set(map(len, capture.diverted_packets)) >= set(range(empty_segment_size, MTU + 1))


def check_process_failures(testbed, node, server):
    with testbed.capture_sessions() as capture:
        with keep_sessions_busy(testbed):
            node.send_signal(signal.SIGSTOP)
            time.sleep(PAUSE_DURATION_S)
            check_handshakes_without_the_process(testbed, server)
            node.send_signal(signal.SIGCONT)
            node.wait_until_ready()
            for signal_number, expected_code in ((signal.SIGKILL, -signal.SIGKILL), (signal.SIGTERM, 0)):
                check_handshakes(testbed, node)
                assert node.stop(signal_number) == expected_code
                check_handshakes_without_the_process(testbed, server)
                node = testbed.start_node("filter")
            check_handshakes(testbed, node)
        assert capture.get_lost_sizes() == []
    assert set(capture.diverted_counts_by_interface) == set(testbed.router_interfaces["filter"])


@pytest.mark.parametrize("link_kind", LINK_CARDS)
@pytest.mark.parametrize("kernel_name", KERNELS)
def test_filter_answers_syns_and_loses_no_session_frame(boot_testbed, kernel_name, link_kind):
    testbed = boot_testbed(kernel_name, link_kind, "filter")
    server = testbed.start_node("server")
    node = testbed.start_node("filter")
    testbed.set_diversion(True)

    check_handshakes(testbed, node)
    assert server.get_counters()["connections_accepted"] > 0
    check_frame_sizes(testbed)
    check_process_failures(testbed, node, server)
