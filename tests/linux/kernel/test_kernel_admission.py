"""The shared admission suite, on the kernel backend."""

import functools
import signal
import time

import pytest
from scapy.layers.inet import TCP

from support.admission_suite import AdmissionSuite
from support.known_issues import BrokenPromiseError, check_promise, parametrize_trigger

pytestmark = pytest.mark.root


class KernelServer:
    def __init__(self, host, app="echo", environment=None):
        self._host = host
        self._application = host.start_application(app)
        self.node = host.start_server(environment=environment)
        self.link = host.open_link()

    def count_accepts(self):
        return len(self._application.peers)

    def restart_process(self):
        self.node.stop(signal.SIGKILL)
        self.node = self._host.start_server()


class TestKernel(AdmissionSuite):
    @pytest.fixture
    def start_server(self, host):
        return functools.partial(KernelServer, host)

    @pytest.mark.slow
    @parametrize_trigger("is_start_lost", BrokenPromiseError, "it looks like a lost connection's segment")
    def test_client_that_retransmits_its_whole_window_is_not_reset(self, start_fleet, is_start_lost):
        """The first segment is lost in each of three transmissions, or only in the first."""
        _, connector = start_fleet()
        connection = connector.request_cookie()
        for timeout_s in (0, 1.5, 3):
            time.sleep(timeout_s)
            if timeout_s != 0 and not is_start_lost:
                connection.send_segment(b"one", 0)
            connection.send_segment(b"two", 3)
        reply = connection.link.receive_packet(connection.port)
        check_promise(reply is None or not reply[TCP].flags.R, "the client was reset")
