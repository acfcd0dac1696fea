"""The admission suite on the simulated server."""

import functools
import signal

import pytest

from support.admission_suite import AdmissionSuite


class SimulatedServer:
    def __init__(self, start_node, connect_tunnel):
        self._start_node = start_node
        self.node = start_node()
        self.link = connect_tunnel(self.node)

    def count_accepts(self):
        return self.node.get_counters()["connections_accepted"]

    def release_connection(self, connection):
        connection.send_segment(flags="R")

    def restart_process(self):
        self.node.stop(signal.SIGKILL)
        self.node = self._start_node("--tunnel-listen", self.node.tunnel)


class TestSimulatedServer(AdmissionSuite):
    @pytest.fixture
    def start_server(self, nodes, connect_tunnel, tmp_path):
        def start(app="echo", max_connections=None, environment=None):
            arguments = ["--replay-file", tmp_path / "replay"]
            if max_connections is not None:
                arguments += ["--max-connections", max_connections]
            start_node = functools.partial(nodes.start_server, *arguments, app=app, environment=environment)
            return SimulatedServer(start_node, connect_tunnel)
        return start
