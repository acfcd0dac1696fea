"""The admission suite on the simulated server."""

import pytest

from support.admission_suite import AdmissionSuite


class SimulatedServer:
    def __init__(self, node, link):
        self.link = link
        self.get_counters = node.get_counters

    def count_accepts(self):
        return self.get_counters()["connections_accepted"]


class TestSimulatedServer(AdmissionSuite):
    @pytest.fixture
    def start_server(self, nodes, connect_tunnel):
        def start(app="echo", max_connections=None):
            arguments = [] if max_connections is None else ["--max-connections", max_connections]
            node = nodes.start_server(*arguments, app=app)
            return SimulatedServer(node, connect_tunnel(node))
        return start
