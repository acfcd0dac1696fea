"""Unmodified Linux clients and listeners get the connection that they negotiated."""

import collections
import concurrent.futures
import json
import os
import signal
import socket
import struct
import subprocess
import time

import pytest
from scapy.layers.inet import TCP, fragment
from scapy.layers.l2 import Dot1Q, Ether

from harness.admin import parse_endpoint
from support.admission_suite import GREETING
from support.kernel_host import (GATEWAY_IPV4, INTERFACE, SERVICE_IPV4, SERVICE_PORT, SERVICES, Application,
                                 check_echo, receive_exactly)
from support.scripted_tcp import Connector, PortDemultiplexer
from support.tunnel import make_reply, make_syn
from support.waiting import TIMEOUT_S, wait_until

pytestmark = pytest.mark.root
each_service = pytest.mark.parametrize("service", SERVICES)

NGINX_CONFIGURATION = """
daemon off; master_process off; pid nginx.pid; error_log stderr;
events {{}}
http {{
  access_log off;
  server {{ listen {port}; listen [::]:{port}; root .; add_header Client $remote_addr; }}
}}
"""


def wait_for_accepts(node, expected_count):
    wait_until(lambda: node.get_counters()["connections_accepted"] == expected_count, "the accepts")


@pytest.mark.parametrize("timestamps", [0, 1])
def test_curl_fetches_from_nginx(host, tmp_path, timestamps):
    host.gateway.set_sysctl("net.ipv4.tcp_timestamps", timestamps)
    content = os.urandom(1 << 20)
    (tmp_path / "content").write_bytes(content)
    (tmp_path / "nginx.conf").write_text(NGINX_CONFIGURATION.format(port=SERVICE_PORT))
    with subprocess.Popen(["nginx", "-p", tmp_path, "-c", "nginx.conf", "-e", "stderr"]) as nginx:
        try:
            node = host.start_server()
            for service, client_address in zip(SERVICES, (GATEWAY_IPV4, "2001:db8::fe")):
                headers = host.gateway.run_command("curl", "--noproxy", "*", "-fsS", "-D", "-", "-o",
                                                   tmp_path / "download", f"http://{service}/content")
                assert f"Client: {client_address}" in headers
                assert (tmp_path / "download").read_bytes() == content
        finally:
            nginx.terminate()
    wait_for_accepts(node, 2)


@pytest.mark.guest
@each_service
@pytest.mark.parametrize("options, flags, expected", [
    ([("MSS", 1412), ("WScale", 8), ("SAckOK", b"")], "S", {"mss": "1412", "scale": "8", "sack": ""}),
    ([("MSS", 1333), ("SAckOK", b""), ("Timestamp", (7, 0)), ("WScale", 6)], "SEC",
     {"mss": "1320", "scale": "6", "sack": "", "ts": "", "ecn": ""}),
    ([("MSS", 1370)], "S", {"mss": "1360"}),
], ids=["windows", "apple", "minimal"])
def test_socket_has_the_negotiated_options(host, service, options, flags, expected):
    application = host.start_application()
    host.start_server()
    link = host.open_link()
    syn = make_syn(service, options=options)
    syn[TCP].flags = flags
    syn_ack = link.exchange_packet(syn)
    link.send_packets(make_reply(syn_ack))
    wait_until(lambda: application.peers)

    details = host.get_socket_details()
    if "wscale" in details:
        details["scale"], server_scale = details["wscale"].split(",")
        assert int(server_scale) == dict(syn_ack[TCP].options)["WScale"]
    option_names = details.keys() & {"mss", "scale", "sack", "ts", "ecn"}
    assert {name: details[name] for name in option_names} == expected
    assert application.peers == [(syn.src, syn.sport)]


@each_service
def test_first_rtt_sample_is_the_true_one(host, service):
    round_trip_ms = 80
    host.start_application("greeting")
    host.start_server()
    link = host.open_link()
    syn_ack = link.exchange_packet(make_syn(service))
    time.sleep(round_trip_ms / 1000)
    greeting = link.exchange_packet(make_reply(syn_ack))
    time.sleep(round_trip_ms / 1000)
    link.send_packets(make_reply(greeting))

    wait_until(lambda: "bytes_acked" in host.get_socket_details())
    details = host.get_socket_details()
    assert round_trip_ms <= float(details["minrtt"]) <= float(details["rtt"].split("/")[0]) < 3000


@each_service
@pytest.mark.parametrize("offloads", ["on", "off"])
def test_large_first_flight_needs_no_retransmission(host, service, offloads):
    """Segments that arrive before the connection exists are kept in order, whole GSO aggregates included."""
    host.gateway.run_command("ethtool", "--offload", INTERFACE, "tx", offloads)
    # The client's timers would measure how soon the process is scheduled. Without them, a loss is a hang.
    host.gateway.set_sysctl("net.ipv4.tcp_early_retrans", 0)
    host.gateway.run_ip(f"route add {parse_endpoint(service)[0]} dev {INTERFACE} rto_min {2 * TIMEOUT_S}s")
    host.start_application()
    node = host.start_server()
    connection_count = 200
    for _ in range(connection_count):
        with host.connect(service) as client:
            check_echo(client, 10_000)
    statistics = json.loads(host.gateway.run_command("nstat", "-asz", "--json"))["kernel"]
    assert statistics["TcpRetransSegs"] == statistics["TcpExtTCPSynRetrans"]
    wait_for_accepts(node, connection_count)
    counters = node.get_counters()
    assert +collections.Counter(counters["admission_decisions"]) == {"accepted": connection_count}
    assert set(+collections.Counter(counters["packets"])) == {"syn_answered", "segment"}
    assert counters["steering"]["segment_queue_full"] == counters["steering"]["open_failed"] == 0


@each_service
def test_transfer_is_intact_with_default_offloads(host, service):
    host.start_application()
    node = host.start_server()
    data = os.urandom(20 << 20)
    with host.connect(service) as client, concurrent.futures.ThreadPoolExecutor() as executor:
        executor.submit(client.sendall, data)
        assert receive_exactly(client, len(data)) == data
    assert node.get_counters()["packets"]["segment"] < 100, "established traffic went through the process"


def test_listener_bound_to_the_device_accepts_under_strict_reverse_path_filtering(host):
    host.server.set_sysctl("net.ipv4.conf.all.rp_filter", 1)
    host.start_application(options=[(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, INTERFACE.encode())])
    node = host.start_server()
    with host.connect() as client:
        check_echo(client)
    wait_for_accepts(node, 1)


def test_reuseport_listeners_share_the_connections(host):
    options = [(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)]
    applications = [host.start_application(options=options) for _ in range(3)]
    node = host.start_server()
    for _ in range(90):
        with host.connect() as client:
            check_echo(client)
    assert all(application.peers for application in applications)
    wait_for_accepts(node, 90)


def test_stateful_firewall_sees_a_new_unmarked_connection(host):
    host.server.run_command("nft", "-f", "-", standard_input=f"""
        table inet firewall {{ chain input {{
          type filter hook input priority 0; policy drop;
          iif lo accept; meta mark != 0 drop; ct state established accept
          iif {INTERFACE} tcp dport {SERVICE_PORT} ct state new accept
        }}; }}""")
    host.start_application()
    host.start_server()
    for service in SERVICES:
        with host.connect(service) as client:
            check_echo(client, 100_000)


def test_completion_that_netfilter_dropped_is_not_a_replay(host):
    application = host.start_application()
    node = host.start_server()
    link = host.open_link()
    completion = make_reply(link.exchange_packet(make_syn(SERVICE_IPV4)))
    host.server.run_command("nft", "table inet firewall { chain input { type filter hook input priority 0; "
                                   f"tcp dport {SERVICE_PORT} drop; }}; }}")
    link.send_packets(completion)
    assert link.receive_packet(0.3) is None
    assert node.get_counters()["completions"]["valid"] == 1 and not application.peers

    host.server.run_command("nft", "flush ruleset")
    link.send_packets(completion)
    wait_until(lambda: application.peers)


@each_service
def test_connection_that_the_application_resets_at_once_is_not_replayed(host, service):
    reset_on_close = (socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    application = host.start_application("close", options=[reset_on_close])
    node = host.start_server()
    link = PortDemultiplexer(host.open_link())
    connector = Connector(link, link, service)
    connections = [connector.request_cookie() for _ in range(50)]
    host.delay_ingress()  # the reset then precedes the program's check of the handoff
    completions = []
    for connection in connections:
        completions.append(connection.send_segment())
        assert link.receive_packet(connection.port)[TCP].flags.R

    link.send_packets(*completions)
    wait_until(lambda: node.get_counters()["admission_decisions"]["replay"] >= len(connections))
    time.sleep(1)  # a held completion would be submitted again meanwhile
    assert len(application.peers) == len(connections)


@pytest.mark.guest
def test_full_accept_queue_refuses_syns_and_holds_completions(host):
    backlog = 8  # Linux queues one connection more
    listener = host.create_listener(backlog=backlog)
    node = host.start_server()
    link = PortDemultiplexer(host.open_link())
    connector = Connector(link, link, SERVICE_IPV4)
    *admitted, silent, talking = [connector.request_cookie() for _ in range(backlog + 3)]
    for connection in admitted:
        connection.send_segment()
    wait_for_accepts(node, len(admitted))

    syn = connector.make_syn()
    link.send_packets(syn)
    silent.send_segment()  # not retransmitted
    talking.send_segment(b"request")
    for port in (syn.sport, silent.port, talking.port):
        assert link.receive_packet(port, 0.4) is None
    counters = node.get_counters()
    assert counters["packets"]["shed"] == 1 and counters["admission_decisions"]["server_full"] >= 2
    assert counters["connections_accepted"] == len(admitted)

    Application(listener, "greeting")
    silent.expect_stream(GREETING)
    talking.send_segment(b"request", offset=0)
    talking.expect_stream(GREETING + b"request")
    wait_for_accepts(node, len(admitted) + 2)


def test_first_flights_need_no_retransmission_on_a_reused_tuple(host):
    host.start_application()
    node = host.start_server()
    link = PortDemultiplexer(host.open_link())
    connector = Connector(link, link, SERVICE_IPV4)
    for _ in range(3):
        connection = connector.request_cookie(port=40000)
        node.process.send_signal(signal.SIGSTOP)
        for payload in (b"", b"one", b"two"):
            connection.send_segment(payload)
        node.process.send_signal(signal.SIGCONT)
        connection.expect_stream(b"onetwo")
        connection.send_segment(flags="R")


def test_connection_with_a_gap_in_its_first_flight_needs_no_process(host):
    host.start_application()
    node = host.start_server()
    link = PortDemultiplexer(host.open_link())
    connection = Connector(link, link, SERVICE_IPV4).request_cookie()
    connection.send_segment(b"two", offset=3)  # dropped as an early segment
    connection.send_segment()
    wait_for_accepts(node, 1)
    node.stop(signal.SIGKILL)
    connection.send_segment(b"three", offset=6)
    for payload in (b"one", b"two", b"three"):
        connection.send_segment(payload)
    connection.expect_stream(b"onetwothree")


def test_fragmented_data_that_overtakes_the_completion_is_not_reset(host):
    host.start_application()
    host.start_server()
    link = PortDemultiplexer(host.open_link())
    connection = Connector(link, link, SERVICE_IPV4).request_cookie()
    data = os.urandom(1000)
    fragments = fragment(connection.make_segment(data), 600)
    link.send_packets(*fragments)
    connection.receive_segment(0.3)

    connection.send_segment()
    link.send_packets(*fragments)
    connection.sent_size = len(data)
    connection.expect_stream(data)


def test_other_traffic_is_untouched_even_without_the_process(host):
    host.start_application()
    host.start_application(port=8080)
    host.server.add_addresses(INTERFACE, "192.0.2.2/24")
    host.start_server().stop()

    for other_service in ("192.0.2.1:8080", "[2001:db8::1]:8080", f"192.0.2.2:{SERVICE_PORT}"):
        with host.connect(other_service) as client:
            check_echo(client)
    with pytest.raises(ConnectionRefusedError):
        host.connect("192.0.2.1:8081")
    with socket.socket(type=socket.SOCK_DGRAM) as receiver:
        receiver.bind(("192.0.2.1", SERVICE_PORT))
        receiver.settimeout(5)
        with host.gateway.create_socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
            sender.sendto(b"datagram", receiver.getsockname())
        assert receiver.recv(100) == b"datagram"


def test_syn_without_a_listener_is_refused(host):
    node = host.start_server(wait_for_ready=False)
    wait_until(host.is_attached)
    with pytest.raises(ConnectionRefusedError):
        host.connect()
    assert node.get_counters()["packets"]["syn_answered"] == 0


def test_syns_create_no_sockets_and_malformed_ones_get_no_reply(host):
    host.start_application()
    node = host.start_server()
    link = host.open_link()
    link.send_packets(*(make_syn(SERVICE_IPV4, source_port=1024 + index) for index in range(100)))
    bad_checksum, bad_flags = make_syn(SERVICE_IPV4), make_syn(SERVICE_IPV4)
    bad_checksum[TCP].chksum = 1
    bad_flags[TCP].flags = "SF"
    link.send_packets(bad_checksum, bad_flags, make_syn(SERVICE_IPV4, source="192.0.2.1"),
                      bytes(make_syn(SERVICE_IPV4))[:30])

    expected = {"syn_answered": 100, "bad_checksum": 1, "bad_source": 1}
    wait_until(lambda: expected.items() <= node.get_counters()["packets"].items())
    assert len(list(iter(lambda: link.receive_packet(0.3), None))) == 100
    assert host.get_socket_details("syn-recv") == {}


def test_every_syn_is_answered_while_the_process_is_paused(host):
    host.start_application()
    node = host.start_server()
    link = host.open_link()
    frame = link.make_frame(make_syn(SERVICE_IPV4))
    syn_count = 30_000
    node.process.send_signal(signal.SIGSTOP)
    for _ in range(syn_count):
        link.socket.send(frame)
    assert link.receive_packet()[TCP].flags == "SA"
    node.process.send_signal(signal.SIGCONT)
    wait_until(lambda: node.get_counters()["packets"]["syn_answered"] == syn_count)


def test_frame_of_another_vlan_is_not_answered(host):
    host.start_application()
    host.start_server()
    link = host.open_link()
    untagged = Ether(link.make_frame(make_syn(SERVICE_IPV4)))
    link.socket.send(bytes(Ether(src=untagged.src, dst=untagged.dst) / Dot1Q(vlan=7) / untagged.payload))
    assert link.receive_packet(0.3) is None


def test_padding_cannot_pose_as_a_command_from_the_process(host):
    """The process ends each frame that it submits with a command byte."""
    host.start_application()
    node = host.start_server()
    link = PortDemultiplexer(host.open_link())
    connector = Connector(link, link, SERVICE_IPV4)
    live = connector.request_cookie()
    other = connector.request_cookie(port=live.port)
    live.expect_echo(b"before")
    node.stop()
    link.send_packets(*(bytes(other.make_segment()) + bytes([command]) for command in range(32)))
    live.expect_echo(b"after")
