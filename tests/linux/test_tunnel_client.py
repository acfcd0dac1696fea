"""A real Linux TCP client behind the router's TUN device, and a fleet on UDP tunnels under a flood."""

import os
import random
import signal
import socket
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness.admin import parse_endpoint
from harness.testbed import Testbed

from support.lab_programs import SynFlood, start_tun_router
from support.processes import NodeLauncher
from support.tunnel import make_syn
from support.waiting import TIMEOUT_S, wait_until

pytestmark = pytest.mark.root

TRANSFER_SIZE = 50_000_000
FLOOD_RATE = int(os.environ.get("SYNTICK_TEST_FLOOD_RATE", 100_000))
CLIENT_PREFIXES = ("198.18.0.0/24", "2001:db8:1::/64")


@pytest.fixture
def router():
    """The router, and everything that the test starts, in a namespace that routes the services to it."""
    with Testbed() as testbed:
        yield start_tun_router(testbed, CLIENT_PREFIXES)


def receive_exactly(connection, size):
    received = bytearray()
    while len(received) < size:
        chunk = connection.recv(size - len(received))
        assert chunk, f"the stream ended {size - len(received)} bytes early"
        received += chunk
    return received


def test_a_filter_whose_sends_fail_is_unready(nodes, connect_tunnel):
    with Testbed() as testbed:
        namespace = testbed.create_namespace()
        testbed.enter_context(namespace.enter())
        node = nodes.start_filter()
        client, syn = connect_tunnel(node), bytes(make_syn(NodeLauncher.SERVICES[0]))
        rule = f"udp sport {parse_endpoint(node.tunnel)[1]} drop"
        namespace.run_command("nft", "add table inet test; add chain inet test output "
                              f"{{ type filter hook output priority filter; {rule}; }}")
        wait_until(lambda: client.send_packets(syn) or not node.is_ready(), "a report of the failed sends")
        assert "refuses to send" in node.get_status()["problems"][0]
        namespace.run_command("nft", "flush", "ruleset")
        wait_until(lambda: client.exchange_packet(syn) and node.is_ready(), "readiness")


@pytest.mark.parametrize("service", NodeLauncher.SERVICES)
@pytest.mark.sampled
def test_transfer_is_intact_across_insertion_crash_and_removal(router, nodes, tmp_path, service):
    servers = [nodes.start_server() for _ in range(3)]
    filters = [nodes.start_filter() for _ in range(2)]
    router.run_command("set_servers", endpoints=[node.tunnel for node in servers])
    router.run_command("set_filters", endpoints=[node.tunnel for node in filters])
    router.run_command("insert", indexes=[0])
    changes = [lambda: router.run_command("remove", indexes=[0]),
               lambda: router.run_command("insert", indexes=[0]),
               lambda: filters[0].stop(signal.SIGKILL),
               lambda: router.run_command("insert", indexes=[1]),
               lambda: router.run_command("remove", indexes=[1])]
    data = random.Random(1).randbytes(TRANSFER_SIZE)
    part_size = TRANSFER_SIZE // (len(changes) + 1)

    with SynFlood(tmp_path, router.edge, FLOOD_RATE, 600), ThreadPoolExecutor() as executor:
        wait_until(lambda: filters[0].get_counters()["packets"]["syn_answered"], "the flood")
        with socket.create_connection(parse_endpoint(service), TIMEOUT_S) as connection:
            assert all(node.get_counters()["packets"]["syn_answered"] == 0 for node in servers)
            connection.settimeout(10 * TIMEOUT_S)  # covers all of sendall
            sending = executor.submit(connection.sendall, data)
            echo = bytearray()
            for apply_change in changes:
                echo += receive_exactly(connection, part_size)
                apply_change()
            echo += receive_exactly(connection, TRANSFER_SIZE - len(echo))
            sending.result()

    is_intact = echo == data  # keeps 50 MB out of the failure message
    assert is_intact
    assert filters[1].get_counters()["packets"]["segment"] > 1000
    assert sum(node.get_counters()["connections_accepted"] for node in servers) == 1
