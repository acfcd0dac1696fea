"""The filter in a guest, between real clients and a real server. One boot serves all checks of a case."""

import signal
import time

import pytest

from drivers.images import KERNEL_SUITES
from drivers.testbed import LINK_CARDS, MTU
from drivers.traffic import keep_sessions_busy, send_every_segment_size

pytestmark = [pytest.mark.root, pytest.mark.drivers]

CONFIGURATIONS = {"offload": "offload = true", "af_xdp": "offload = false"}
# Several heartbeat timeouts, after which the program returns SYNs to the server.
FAIL_OPEN_TIME_S = 0.5


def count_syns(node):
    counters = node.get_counters()
    return counters["packets"].get("syn_answered", 0), counters.get("bypassed_syns", 0)


def check_handshakes(testbed, node):
    """Every SYN is answered, or counted as bypassed because the emulation stalled a worker."""
    answered_before, bypassed_before = count_syns(node)
    connection_count = testbed.check_connections()
    answered, bypassed = count_syns(node)
    assert answered > answered_before
    assert answered - answered_before + bypassed - bypassed_before >= connection_count


def check_frame_sizes(testbed):
    with testbed.capture_sessions() as capture:
        send_every_segment_size(testbed)
        assert capture.get_lost_sizes() == []
    empty_segment_size = 52  # IPv4, with timestamps
    assert set(map(len, capture.diverted_packets)) >= set(range(empty_segment_size, MTU + 1))


def check_process_failures(testbed, node, configuration):
    with testbed.capture_sessions() as capture:
        with keep_sessions_busy(testbed):
            node.send_signal(signal.SIGSTOP)
            time.sleep(FAIL_OPEN_TIME_S)
            testbed.check_connections(5)
            node.send_signal(signal.SIGCONT)
            node.wait_until_ready()
            for signal_number, expected_code in ((signal.SIGKILL, -signal.SIGKILL), (signal.SIGTERM, 0)):
                check_handshakes(testbed, node)
                assert node.stop(signal_number) == expected_code
                testbed.check_connections(5)
                node = testbed.start_node("filter", configuration=configuration)
            check_handshakes(testbed, node)
        assert capture.get_lost_sizes() == []
    assert set(capture.diverted_counts_by_interface) == set(testbed.router_interfaces["filter"])


@pytest.mark.parametrize("mode", CONFIGURATIONS)
@pytest.mark.parametrize("link_kind", LINK_CARDS)
@pytest.mark.parametrize("kernel_name", KERNEL_SUITES)
def test_filter_answers_syns_and_loses_no_session_frame(boot_testbed, kernel_name, link_kind, mode):
    testbed = boot_testbed(kernel_name, link_kind, "filter")
    server = testbed.start_node("server")
    node = testbed.start_node("filter", configuration=CONFIGURATIONS[mode])
    testbed.set_diversion(True)

    check_handshakes(testbed, node)
    assert server.get_counters()["connections_accepted"] > 0
    check_frame_sizes(testbed)
    check_process_failures(testbed, node, CONFIGURATIONS[mode])
