"""Linux clients and listeners get the TCP features that they ask for."""

import itertools
import os
import select
import socket

import pytest
from scapy.layers.inet import TCP

from support.kernel_host import GATEWAY_IPV4, GATEWAY_IPV6, SERVICES, Application, check_echo, receive_exactly
from support.linux_clients import (FAST_OPEN_CONNECT, get_tcp_info, make_mss_option, make_scale_option,
                                   run_clients)
from support.routed_host import COOKIE_MODES, get_network_statistics, without_cookies
from support.scripted_tcp import Connector, PortDemultiplexer

pytestmark = pytest.mark.root

TCPI_OPT_SACK, TCPI_OPT_WSCALE = 2, 4
TCP_SAVE_SYN, TCP_SAVED_SYN = 27, 28


def connect_pair(testbed, listener, service, options=()):
    client = testbed.connect(service, options=options)
    listener.settimeout(client.gettimeout())
    return client, listener.accept()[0]


def test_every_window_scale_is_kept(testbed):
    """Without timestamps a cookie has too few bits, and may understate the client's window."""
    testbed.clients.set_sysctl("net.ipv4.tcp_rmem", f"4096 131072 {1 << 30}")
    listener = testbed.create_listener()
    testbed.start_syntick()
    for has_timestamps, has_sack in itertools.product([1, 0], repeat=2):
        testbed.clients.set_sysctl("net.ipv4.tcp_timestamps", has_timestamps)
        testbed.clients.set_sysctl("net.ipv4.tcp_sack", has_sack)
        for service, scale in itertools.product(SERVICES, range(15)):
            client, connection = connect_pair(testbed, listener, service, [make_scale_option(scale)])
            with connection:
                client_info, server_info = get_tcp_info(client), get_tcp_info(connection)
            case = f"{service}, {scale=}, {has_timestamps=}, {has_sack=}"
            assert bool(server_info.options & TCPI_OPT_SACK) == has_sack, case
            assert client_info.send_scale == server_info.receive_scale, case
            if has_timestamps or testbed.mode == "stock":
                assert server_info.options & TCPI_OPT_WSCALE, case
                assert client_info.receive_scale == server_info.send_scale == scale, case
            elif testbed.mode not in COOKIE_MODES and server_info.options & TCPI_OPT_WSCALE:
                assert server_info.send_scale == scale, case
            assert server_info.send_scale <= client_info.receive_scale, case


@pytest.mark.parametrize("has_timestamps", [1, 0])
def test_client_with_a_small_mss_is_served_in_small_segments(testbed, has_timestamps):
    testbed.clients.set_sysctl("net.ipv4.tcp_timestamps", has_timestamps)
    listener = testbed.create_listener()
    testbed.start_syntick()
    for service, mss in itertools.product(SERVICES, [88, 256, 500, 535, 536, 1152, 1219]):
        client, connection = connect_pair(testbed, listener, service, [make_mss_option(mss)])
        with connection:
            assert get_tcp_info(connection).send_mss <= mss
            data = os.urandom(3000)
            connection.sendall(data)
            assert receive_exactly(client, len(data)) == data


@without_cookies
def test_deferred_accept_waits_for_data(testbed):
    listener = testbed.create_listener(options=[(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, 60)])
    testbed.start_syntick()
    clients = run_clients(testbed.connect)
    assert not select.select([listener], [], [], 0.5)[0]
    Application(listener, "echo")
    for client in clients:
        check_echo(client)


@without_cookies
def test_fast_open_data_is_accepted_with_the_syn(testbed):
    testbed.server.set_sysctl("net.ipv4.tcp_fastopen", 3)
    testbed.clients.set_sysctl("net.ipv4.tcp_fastopen", 1)
    testbed.start_application(options=[(socket.IPPROTO_TCP, socket.TCP_FASTOPEN, 64)])
    testbed.start_syntick()
    for service in SERVICES * 3:  # the first connection of each family fetches a Fast Open cookie
        testbed.request_echo(service, options=[FAST_OPEN_CONNECT])
    assert get_network_statistics(testbed.server)["TcpExtTCPFastOpenPassive"] == 2 * len(SERVICES)


@without_cookies
def test_mss_clamps_of_the_route_and_the_listener_are_announced(testbed):
    listener = testbed.create_listener()
    testbed.server.run_ip(*(f"route replace default via {address} advmss 1300"
                            for address in (GATEWAY_IPV4, GATEWAY_IPV6)))
    testbed.clients.set_sysctl("net.ipv4.tcp_timestamps", 0)
    testbed.start_syntick()
    assert [get_tcp_info(testbed.connect(service)).send_mss for service in SERVICES] == [1300, 1300]
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1000)
    assert [get_tcp_info(testbed.connect(service)).send_mss for service in SERVICES] == [1000, 1000]


@without_cookies
def test_listener_can_read_the_saved_syn(testbed):
    listener = testbed.create_listener(options=[(socket.IPPROTO_TCP, TCP_SAVE_SYN, 1)])
    testbed.start_syntick()
    for service, ip_version in zip(SERVICES, (4, 6)):
        with connect_pair(testbed, listener, service)[1] as connection:
            assert connection.getsockopt(socket.IPPROTO_TCP, TCP_SAVED_SYN, 256)[0] >> 4 == ip_version


@pytest.mark.parametrize("mode", ["auto", "always"])
def test_cwr_on_the_completion_does_not_select_accurate_ecn(host, mode):
    """With classic ECN and no congestion mark, the server's segments have neither ECE nor AE."""
    host.start_application()
    host.mode = mode
    host.start_server()
    link = PortDemultiplexer(host.open_link())
    for service, payload in itertools.product(SERVICES, [b"", b"request"]):
        connection = Connector(link, link, service).request_cookie(flags="SEC", port=20000 + len(payload))
        assert connection.syn_ack[TCP].flags == "SAE"
        connection.send_segment(payload, flags="AC")
        connection.expect_stream(payload)
        connection.expect_echo(b"more")
        assert not any(packet[TCP].flags & "EN" for packet in connection.received_packets)
        connection.close()
