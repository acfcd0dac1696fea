"""Known issue: Linux takes the delay of a completion for the RTT, and repeats a lost response that late."""

import time

import pytest

from support.kernel_host import SERVICE_IPV4
from support.known_issues import BrokenPromiseError, check_promise, parametrize_trigger
from support.scripted_tcp import Connector, PortDemultiplexer, get_payload

pytestmark = [pytest.mark.root, pytest.mark.slow]

COMPLETION_DELAY_S = 4


@parametrize_trigger("is_answered_by_linux", BrokenPromiseError, "the delay is Linux's first RTT sample")
def test_lost_response_to_a_delayed_completion_is_repeated(host, is_answered_by_linux):
    host.mode = "auto" if is_answered_by_linux else "always"
    host.start_application()
    host.start_server()
    link = PortDemultiplexer(host.open_link())
    connection = Connector(link, link, SERVICE_IPV4).request_cookie()
    time.sleep(COMPLETION_DELAY_S)
    connection.send_segment(b"request")
    connection.receive_until(lambda: connection.received_bytes, should_acknowledge=False)
    rto_ms = host.get_socket_details()["rto"]
    segments = iter(lambda: connection.receive_segment(COMPLETION_DELAY_S), None)
    check_promise(any(map(get_payload, segments)), f"no retransmission in {COMPLETION_DELAY_S} s; {rto_ms=}")
