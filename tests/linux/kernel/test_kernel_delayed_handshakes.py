"""The delay of a completion is not taken for the RTT, which would repeat a lost response that late."""

import time

import pytest

from support.kernel_host import SERVICES
from support.scripted_tcp import Connector, PortDemultiplexer, get_payload

pytestmark = [pytest.mark.root, pytest.mark.slow]

COMPLETION_DELAY_S = 4


@pytest.mark.parametrize("service", SERVICES)
@pytest.mark.parametrize("mode", ["auto", "always"])
def test_lost_response_to_a_delayed_completion_is_repeated(host, mode, service):
    host.mode = mode
    host.start_application()
    host.start_server()
    link = PortDemultiplexer(host.open_link())
    connection = Connector(link, link, service).request_cookie()
    time.sleep(COMPLETION_DELAY_S)
    connection.send_segment(b"request")
    connection.receive_until(lambda: connection.received_bytes, should_acknowledge=False)
    rto_ms = host.get_socket_details()["rto"]
    segments = iter(lambda: connection.receive_segment(COMPLETION_DELAY_S), None)
    assert any(map(get_payload, segments)), f"no retransmission in {COMPLETION_DELAY_S} s; {rto_ms=}"
