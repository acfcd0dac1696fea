"""The admission suite on the simulated server, and its connection limit."""

import functools
import signal
import time

import pytest
from scapy.layers.inet import TCP

from support.admission_suite import (RETRANSMISSION_INTERVAL_S, AdmissionSuite, wait_for_accepts,
                                     wait_for_decision)
from support.scripted_tcp import SILENCE_S

REFUSAL_LIFETIME_S = 0.1


class SimulatedServer:
    def __init__(self, start_node, connect_tunnel):
        self._start_node = start_node
        self.node = start_node()
        self.link = connect_tunnel(self.node)

    def count_accepts(self):
        return self.node.get_counters()["connections_accepted"]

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

    def test_full_server_refuses_outright(self, start_fleet):
        limit = 8
        server, connector = start_fleet(max_connections=limit)
        *admitted, refused = [connector.request_cookie() for _ in range(limit + 1)]
        for count, connection in enumerate(admitted, 1):
            connection.send_segment()
            wait_for_accepts(server, count)
        refused.expect_reset(refused.send_segment(b"request"))
        wait_for_decision(server, "server_full")
        syn = connector.make_syn()
        connector.server_link.send_packets(syn)
        assert connector.server_link.receive_packet(syn[TCP].sport, SILENCE_S) is None
        assert server.count_accepts() == limit

    def test_refusal_also_covers_the_request_that_follows_the_completion(self, start_fleet):
        server, connector = start_fleet(max_connections=2)
        first, occupant, *candidates = [connector.request_cookie() for _ in range(30)]
        for count, connection in enumerate([first, occupant], 1):
            connection.send_segment()
            wait_for_accepts(server, count)

        # A trial that outlasts the refusal proves nothing, and its connection fills the server again.
        for connection in candidates:
            start_time = time.monotonic()
            connection.expect_reset(connection.send_segment())
            occupant.send_segment(flags="R")
            connection.send_segment(b"request")
            if connection.link.receive_packet(connection.port)[TCP].flags.R:
                break
            assert time.monotonic() - start_time > 0.99 * REFUSAL_LIFETIME_S, "the request was accepted"
            occupant = connection
        else:
            pytest.fail("no trial ended within the refusal's lifetime")

        time.sleep(RETRANSMISSION_INTERVAL_S)  # a retransmission is judged afresh
        connection.send_segment(b"request", offset=0)
        assert connection.receive_segment()[TCP].ack == connection.make_segment()[TCP].seq
