"""The shared admission suite, on the kernel backend."""

import pytest

from support.admission_suite import AdmissionSuite
from support.kernel_host import Application

pytestmark = pytest.mark.root


class KernelServer:
    """The connection limit is the accept queue of a listener that accepts nothing by itself."""

    def __init__(self, host, app, max_connections):
        if max_connections is None:
            self._listener = host.create_listener()
            self._application = Application(self._listener, app)
        else:  # Linux queues one connection beyond the backlog
            self._listener = host.create_listener(backlog=max_connections - 1)
            self._application = None
        self.get_counters = host.start_server().get_counters
        self.link = host.open_link()

    def count_accepts(self):
        if self._application is None:
            return self.get_counters()["connections_accepted"]
        return len(self._application.peers)

    def release_connection(self, _):
        self._listener.accept()[0].close()


class TestKernel(AdmissionSuite):
    @pytest.fixture
    def start_server(self, host):
        return lambda app="echo", max_connections=None: KernelServer(host, app, max_connections)
