"""The shared admission suite, on the kernel backend."""

import functools
import signal
import time

import pytest
from scapy.layers.inet import TCP

from support.admission_suite import AdmissionSuite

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
    @pytest.mark.parametrize("is_start_lost", [False, True])
    def test_client_is_reset_only_if_its_first_segment_is_lost_three_times(self, start_fleet, is_start_lost):
        """The first segment is lost in each of three transmissions, or only in the first."""
        _, connector = start_fleet()
        connection = connector.request_cookie()
        for timeout_s in (0, 1.5, 3):
            time.sleep(timeout_s)
            assert not is_start_lost or connection.receive_segment(0.01) is None
            if timeout_s != 0 and not is_start_lost:
                connection.send_segment(b"one", 0)
            connection.send_segment(b"two", 3)
        reply = connection.link.receive_packet(connection.port)
        assert bool(reply[TCP].flags.R) == is_start_lost
