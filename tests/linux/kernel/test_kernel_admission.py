"""The shared admission suite, on the kernel backend."""

import functools
import signal

import pytest

from support.admission_suite import AdmissionSuite
from support.kernel_host import Application

pytestmark = pytest.mark.root


class KernelServer:
    """The connection limit is the accept queue of a listener that accepts nothing by itself."""

    def __init__(self, host, app="echo", max_connections=None, environment=None):
        self._host = host
        if max_connections is None:
            self._listener = host.create_listener()
            self._application = Application(self._listener, app)
        else:  # Linux queues one connection beyond the backlog
            self._listener = host.create_listener(backlog=max_connections - 1)
            self._application = None
        self.node = host.start_server(environment=environment)
        self.link = host.open_link()

    def count_accepts(self):
        if self._application is None:
            return self.node.get_counters()["connections_accepted"]
        return len(self._application.peers)

    def release_connection(self, _):
        self._listener.accept()[0].close()

    def restart_process(self):
        self.node.stop(signal.SIGKILL)
        self.node = self._host.start_server("--workers", 3)


class TestKernel(AdmissionSuite):
    @pytest.fixture
    def start_server(self, host):
        return functools.partial(KernelServer, host)
