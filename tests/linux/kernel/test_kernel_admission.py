"""The shared admission suite, on the kernel backend."""

import functools
import signal

import pytest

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
