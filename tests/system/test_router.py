"""The lab's router between sockets that stand in for clients and servers, and real filters."""

import collections
import select
import signal
import socket

import pytest
from scapy.layers.inet import ICMP, IP, TCP
from scapy.layers.inet6 import ICMPv6PacketTooBig, IPv6

from harness.admin import parse_endpoint
from support.lab_programs import Router, SynFlood
from support.processes import NodeLauncher
from support.tunnel import make_reply, make_syn, parse_packet, split_datagram
from support.waiting import TIMEOUT_S, wait_until

SERVER_COUNT = 60


def open_socket():
    udp_socket = socket.socket(type=socket.SOCK_DGRAM)
    udp_socket.bind(("127.0.0.1", 0))
    udp_socket.settimeout(TIMEOUT_S)
    return udp_socket


def format_endpoints(sockets):
    return ["{}:{}".format(*udp_socket.getsockname()) for udp_socket in sockets]


def make_ack(index):
    ack = make_syn(NodeLauncher.SERVICES[index % 2], source_port=2000 + index)
    ack[TCP].flags = "A"
    return ack


class Network:
    def __init__(self, router, filters):
        self.router = router
        self.filters = filters
        self.client = open_socket()
        self.servers = [open_socket() for _ in range(SERVER_COUNT)]
        router.run_command("set_clients", endpoints=format_endpoints([self.client]))
        router.run_command("set_servers", endpoints=format_endpoints(self.servers))
        router.run_command("set_filters", endpoints=[node.tunnel for node in filters])

    def send_packet(self, packet):
        self.client.sendto(bytes(packet), parse_endpoint(self.router.edge))

    def receive_at_servers(self, count):
        """Return {packet: server index} for the next `count` packets."""
        indexes = {}
        while len(indexes) < count:
            readable = select.select(self.servers, [], [], TIMEOUT_S)[0]
            assert readable, f"{len(indexes)} of {count} packets arrived"
            for server in readable:
                indexes |= dict.fromkeys(split_datagram(server.recv(65535)), self.servers.index(server))
        return indexes

    def find_server(self, packet):
        self.send_packet(packet)
        return self.receive_at_servers(1)[bytes(packet)]

    def wait_for_path_change(self):
        event = self.router.wait_for_event("path")
        return event["filter"], event["is_in_path"]


@pytest.fixture
def network(nodes):
    with Router("--workers", 2, "--filter-ports", 2, "--failover-ms", 2000) as router:
        network = Network(router, [nodes.start_filter("--workers", 2), nodes.start_filter()])
        yield network
    for udp_socket in [network.client, *network.servers]:
        udp_socket.close()


def test_server_depends_on_the_tuple_alone(network):
    indexes = [network.find_server(make_ack(index)) for index in range(300)]
    assert max(collections.Counter(indexes).values()) <= 15

    network.router.run_command("insert", indexes=[0, 1])
    for index, expected_index in enumerate(indexes):
        packet = make_ack(index) / b"data"
        packet[TCP].flags = "FPAEC"
        for name in ("tos", "ttl") if IP in packet else ("tc", "hlim", "fl"):
            setattr(packet, name, index % 255 + 1)
        assert network.find_server(packet) == expected_index
    assert all(node.get_counters()["packets"]["segment"] > 100 for node in network.filters)


@pytest.mark.parametrize("inserted", [[], [0, 1]])
def test_packet_too_big_reaches_the_server_of_the_quoted_flow(network, inserted):
    network.router.run_command("insert", indexes=inserted)
    for index in range(20):
        ack = make_ack(index)
        quote = bytes(make_reply(ack, bytes(1400)))
        if IP in ack:
            error = IP(src="198.18.0.254", dst=ack.dst) / ICMP(type=3, code=4, nexthopmtu=1280) / quote[:28]
        else:
            error = IPv6(src="2001:db8:1::fe", dst=ack.dst) / ICMPv6PacketTooBig(mtu=1280) / quote[:1232]
        assert network.find_server(error) == network.find_server(ack)


def test_syn_is_answered_by_the_filter_only_while_it_is_inserted(network):
    syn = make_syn(NodeLauncher.SERVICES[0])
    server_index = network.find_server(syn)
    network.router.run_command("insert", indexes=[0])
    network.send_packet(syn)
    assert parse_packet(network.client.recv(65535))[TCP].flags == "SA"
    network.router.run_command("remove", indexes=[0])
    assert network.find_server(syn) == server_index
    assert network.router.get_counters()["to_servers"] == 2


def test_planned_changes_lose_no_packet(network):
    packets = [bytes(make_ack(index)) for index in range(100)]
    for name, indexes in [("insert", [0]), ("insert", [1]), ("remove", [0]), ("remove", [1])] * 10:
        for index, packet in enumerate(packets):
            if index == len(packets) // 2:
                network.router.send_command(name, indexes=indexes)
            network.send_packet(packet)
        assert set(network.receive_at_servers(len(packets))) == set(packets)
        network.router.wait_for_event("done")


def test_killed_filter_leaves_the_path_until_it_is_inserted_again(network, nodes):
    network.router.run_command("insert", indexes=[1])
    network.filters[1].stop(signal.SIGKILL)
    assert network.wait_for_path_change() == (1, False)

    nodes.start_filter("--tunnel-listen", network.filters[1].tunnel)
    syn = make_syn(NodeLauncher.SERVICES[0])
    network.find_server(syn)
    network.router.run_command("insert", indexes=[1])
    network.send_packet(syn)
    assert parse_packet(network.client.recv(65535))[TCP].flags == "SA"


def test_silent_filter_leaves_the_path_and_returns(network):
    network.router.run_command("insert", indexes=[0])
    network.filters[0].process.send_signal(signal.SIGSTOP)
    assert network.wait_for_path_change() == (0, False)
    network.find_server(make_syn(NodeLauncher.SERVICES[0]))
    network.filters[0].process.send_signal(signal.SIGCONT)
    assert network.wait_for_path_change() == (0, True)

    network.router.run_command("partition", role="filter", indexes=[0])
    assert network.wait_for_path_change() == (0, False)
    network.router.run_command("heal", role="filter", indexes=[0])
    assert network.wait_for_path_change() == (0, True)


def test_overloaded_filter_stays_in_the_path(nodes, tmp_path):
    node = nodes.start_filter("--datagrams-per-send", 1)
    with Router("--failover-ms", 2000) as router:
        router.run_command("set_filters", endpoints=[node.tunnel])
        router.run_command("insert", indexes=[0])
        with SynFlood(tmp_path, router.edge, 2_000_000, 3) as flood:
            flood.wait_for_event("finished")
        assert router.get_counters()["to_servers"] == 0
    assert node.get_counters()["packets"]["shed"] > 0
    assert [event["is_in_path"] for event in router.events if event["event"] == "path"] == [True]


def test_partition_cuts_a_server_off_in_both_directions(network):
    ack = make_ack(0)
    index = network.find_server(ack)
    network.send_packet(ack)
    _, router_address = network.servers[index].recvfrom(65535)

    network.router.run_command("partition", role="server", indexes=[index])
    network.send_packet(ack)
    network.servers[index].sendto(bytes(make_reply(ack, b"lost")), router_address)
    wait_until(lambda: network.router.get_counters()["partitioned"] == 2, "both drops")

    network.router.run_command("heal", role="server", indexes=[index])
    network.servers[index].sendto(bytes(make_reply(ack, b"delivered")), router_address)
    assert network.client.recv(65535).endswith(b"delivered")


def test_clients_get_bundles_while_the_filter_gets_single_packets(nodes):
    node = nodes.start_filter()
    syns = [make_syn(NodeLauncher.SERVICES[index % 2], source_port=2000 + index) for index in range(50)]
    with Router("--client-bundle-size", 65000) as router, open_socket() as client:
        router.run_command("set_clients", endpoints=format_endpoints([client]))
        router.run_command("set_filters", endpoints=[node.tunnel])
        router.run_command("insert", indexes=[0])
        client.sendto(b"".join(map(bytes, syns)), parse_endpoint(router.edge))
        replies = [parse_packet(packet) for packet in split_datagram(client.recv(65535))]
        assert sorted(reply[TCP].dport for reply in replies) == [syn[TCP].sport for syn in syns]
        wait_until(lambda: router.get_counters()["datagrams_to_filters"] == len(syns), "one datagram per SYN")


def test_invalid_command_is_reported_and_changes_nothing(network):
    for name, fields in [("insert", {"indexes": [2]}), ("insert", {}), ("reboot", {}),
                         ("partition", {"role": "client", "indexes": [0]}),
                         ("set_servers", {"endpoints": ["no address"]})]:
        network.router.send_command(name, **fields)
        assert network.router.wait_for_event("done", "error")["event"] == "error"
    network.find_server(make_ack(0))
