"""The admission suite on the simulated server, and steps of its clock."""

import pytest

from support.admission_suite import IPV4_SERVICE, AdmissionSuite, retransmit_until_echoed
from support.clock import FakeClock
from support.scripted_tcp import Connector, PortDemultiplexer
from support.waiting import wait_until


class SimulatedServer:
    def __init__(self, node, link):
        self.link = link
        self.get_counters = node.get_counters

    def count_accepts(self):
        return self.get_counters()["connections_accepted"]

    def release_connection(self, connection):
        connection.send_segment(flags="R")


class TestSimulatedServer(AdmissionSuite):
    @pytest.fixture
    def start_server(self, nodes, connect_tunnel):
        def start(app="echo", max_connections=None):
            arguments = [] if max_connections is None else ["--max-connections", max_connections]
            node = nodes.start_server(*arguments, app=app)
            return SimulatedServer(node, connect_tunnel(node))
        return start


@pytest.mark.parametrize("step_s", [1, -1, 12 * 365 * 86400, -12 * 365 * 86400])
def test_connection_survives_a_clock_step_and_service_resumes(nodes, connect_tunnel, tmp_path, step_s):
    clock = FakeClock(tmp_path / "server-clock")
    server = nodes.start_server(environment=clock.environment)
    server_link = PortDemultiplexer(connect_tunnel(server))
    connector = Connector(PortDemultiplexer(connect_tunnel(nodes.start_filter())), server_link, IPV4_SERVICE)
    established = connector.request_cookie()
    established.expect_echo(b"before")
    for step_count, offset_s in enumerate([step_s, 0], 1):
        clock.set_offset(offset_s)
        wait_until(lambda: server.get_status()["clock"]["step_count"] >= step_count, "the step's report")
        established.expect_echo(b"after")
    retransmit_until_echoed(connector.request_cookie(), b"new")
