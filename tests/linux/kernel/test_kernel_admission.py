"""The shared admission suite, on the kernel backend."""

import types

import pytest

from support.admission_suite import AdmissionSuite

pytestmark = pytest.mark.root


class TestKernel(AdmissionSuite):
    @pytest.fixture
    def start_server(self, host):
        def start(app="echo", max_connections=None):
            if max_connections is None:
                application = host.start_application(app)
            else:  # nobody accepts, and Linux queues one connection beyond the backlog
                application = None
                host.create_listener(backlog=max_connections - 1)
            node = host.start_server()

            def count_accepts():
                return len(application.peers) if application else node.get_counters()["connections_accepted"]

            return types.SimpleNamespace(link=host.open_link(), count_accepts=count_accepts,
                                         get_counters=node.get_counters)
        return start
