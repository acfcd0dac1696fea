"""Without a flood Linux answers the SYN, its SYN-ACK has the cookie, and clients fare as on stock Linux."""

import select
import signal
import socket
import struct
import time

import pytest
from scapy.layers.inet import TCP

from harness.namespace import add_veth
from support.admission_suite import GREETING
from support.kernel_host import INTERFACE, SERVICE_PORT, SERVICES, check_echo, receive_exactly
from support.known_issues import BrokenPromiseError, check_promise, parametrize_trigger
from support.linux_clients import COOKIE_WINDOW, SAVE_SYN, get_tcp_info, make_mss_option, make_scale_option
from support.packet_relay import DROP
from support.processes import run_syntick
from support.release import get_released_syntick
from support.routed_host import (CLIENT_ADDRESSES, SERVICE_ADDRESSES, STATEFUL_FIREWALL, configure_subnet,
                                 get_network_statistics, get_subnet_addresses, load_ruleset)
from support.scripted_tcp import WINDOWS_SYN_OPTIONS, Connector, PortDemultiplexer, get_option, get_payload
from support.tunnel import LINUX_SYN_OPTIONS
from support.waiting import TIMEOUT_S, wait_until
from test_kernel_discarded_handshakes import UNRELATED_NAT, count_sockets
from test_kernel_firewall import MASQUERADE, STATEFUL, replace_ruleset
from test_kernel_opening_beside_nat import DROP_REPLIES
from test_kernel_repeated_syns import key_options, keyring_path  # noqa: F401

pytestmark = pytest.mark.root

FAST_OPEN_KIND = 34
SHORT_LEASE_S = 6
SHORT_LEASE_OPTIONS = ("--validity-s", SHORT_LEASE_S, "--max-clock-skew-s", 1)
FIREWALLS = {"none": (), "stateful": (STATEFUL_FIREWALL,), "nat": (STATEFUL_FIREWALL, UNRELATED_NAT),
             "only_nat": (UNRELATED_NAT,)}
SMALL_MSS_BAN = """table inet rules { chain prerouting {
  type filter hook prerouting priority mangle; tcp flags syn tcp option maxseg size 1-536 drop
}; }"""
in_auto_mode = pytest.mark.parametrize("mode", ["auto"])


@pytest.fixture
def connectors(host):
    """One for each service, of a host with the default mode."""
    host.mode = "auto"
    link = PortDemultiplexer(host.open_link())
    return [Connector(link, link, service) for service in SERVICES]


def drop_all_but_syns(segment):
    return DROP if segment.is_to_server and not segment.is_syn else 0


@pytest.mark.parametrize("has_sack, firewall", [
    pytest.param(1, "none", marks=pytest.mark.guest), (1, "nat"),
    *(pytest.param(*row, marks=pytest.mark.slow) for row in [(0, "none"), (1, "stateful"), (1, "only_nat")])])
def test_syn_ack_has_the_filters_cookie(host, connectors, nodes, connect_tunnel, has_sack, firewall):
    for ruleset in FIREWALLS[firewall]:
        load_ruleset(host.server, ruleset)
    host.server.set_sysctl("net.ipv4.tcp_sack", has_sack)
    host.start_application()
    host.start_server()
    tunnel = connect_tunnel(nodes.start_filter())
    for connector in connectors:
        for options, flags in [(LINUX_SYN_OPTIONS, "S"), (LINUX_SYN_OPTIONS, "SEC"), ((), "S"),
                               (WINDOWS_SYN_OPTIONS, "SEC"), ((("MSS", 1300), ("WScale", 1)), "S"),
                               (WINDOWS_SYN_OPTIONS[1:], "S")]:
            syn = connector.make_syn(options=options, flags=flags)
            expected, connection = tunnel.exchange_packet(syn), connector.request_cookie(syn)
            actual = connection.syn_ack
            assert (actual[TCP].seq, actual[TCP].flags) == (expected[TCP].seq, expected[TCP].flags)
            for name in ("MSS", "WScale", "Timestamp"):
                assert get_option(actual, name) == get_option(expected, name), name
            assert actual[TCP].window != COOKIE_WINDOW
            checksum = actual[TCP].chksum
            del actual[TCP].chksum
            assert type(actual)(bytes(actual))[TCP].chksum == checksum
            connection.expect_echo(b"request")


@pytest.mark.parametrize("feature", ["long_deferred_accept", "saved_syn", "small_mss"])
def test_linux_keeps_its_number_where_it_needs_it(host, connectors, nodes, connect_tunnel, feature):
    """Also in a retransmission."""
    name, value = {"long_deferred_accept": (socket.TCP_DEFER_ACCEPT, 64), "saved_syn": SAVE_SYN[1:],
                   "small_mss": (socket.TCP_MAXSEG, 500)}[feature]
    host.start_application(options=[(socket.IPPROTO_TCP, name, value)])
    host.start_server()
    tunnel = connect_tunnel(nodes.start_filter())
    for connector in connectors:
        syn = connector.make_syn(options=WINDOWS_SYN_OPTIONS)
        connection = connector.request_cookie(syn)
        assert connection.syn_ack[TCP].seq != tunnel.exchange_packet(syn)[TCP].seq
        assert connection.receive_segment()[TCP].seq == connection.syn_ack[TCP].seq
        connection.expect_echo(b"request")


@pytest.mark.guest
def test_request_for_fast_open_gets_the_filters_number(host, connectors, nodes, connect_tunnel):
    """Also in a retransmission, which lacks the option. Its cookie then works, with Linux's own number."""
    def make_syn(options, cookie):
        return connector.make_syn(options=[*options, ("NOP", None), ("NOP", None), (FAST_OPEN_KIND, cookie)])

    host.server.set_sysctl("net.ipv4.tcp_fastopen", 3)
    host.start_application(options=[(socket.IPPROTO_TCP, socket.TCP_FASTOPEN, 10)])
    host.start_server()
    tunnel = connect_tunnel(nodes.start_filter())
    for connector in connectors:
        for options in (LINUX_SYN_OPTIONS, WINDOWS_SYN_OPTIONS, (("MSS", 1300), ("WScale", 1))):
            syn = make_syn(options, b"")
            expected, connection = tunnel.exchange_packet(syn), connector.request_cookie(syn)
            actual = connection.syn_ack
            assert actual[TCP].seq == expected[TCP].seq
            for name in ("MSS", "WScale", "Timestamp"):
                assert get_option(actual, name) == get_option(expected, name), name
            checksum = actual[TCP].chksum
            del actual[TCP].chksum
            assert type(actual)(bytes(actual))[TCP].chksum == checksum
            if options is WINDOWS_SYN_OPTIONS:
                assert connection.receive_segment()[TCP].seq == expected[TCP].seq
            connection.expect_echo(b"request")
        syn = make_syn(WINDOWS_SYN_OPTIONS, struct.pack("!II", *get_option(actual, "TFO")))
        connection = connector.request_cookie(syn)
        assert connection.syn_ack[TCP].seq != tunnel.exchange_packet(syn)[TCP].seq
        assert connection.receive_segment()[TCP].seq == connection.syn_ack[TCP].seq
        connection.expect_echo(b"request")
    assert get_network_statistics(host.server)["TcpExtTCPFastOpenPassive"] == len(connectors)


@pytest.mark.parametrize("firewall", [pytest.param("none", marks=pytest.mark.guest), "stateful", "nat"])
def test_deferred_accept_has_the_cookie_and_waits_for_data(host, connectors, nodes, connect_tunnel, firewall):
    for ruleset in FIREWALLS[firewall]:
        load_ruleset(host.server, ruleset)
    listener = host.create_listener(options=[(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, 63)])
    listener.settimeout(TIMEOUT_S)
    host.start_server()
    tunnel = connect_tunnel(nodes.start_filter())
    for count, connector in enumerate(connectors, 1):
        syn = connector.make_syn()
        connection = connector.request_cookie(syn)
        assert connection.syn_ack[TCP].seq == tunnel.exchange_packet(syn)[TCP].seq
        connection.send_segment()
        wait_until(lambda: get_network_statistics(host.server)["TcpExtTCPDeferAcceptDrop"] == count,
                   "Linux to defer the connection")
        assert not select.select([listener], [], [], 0)[0]
        connection.send_segment(b"request")
        accepted = host.enter_context(listener.accept()[0])
        accepted.settimeout(TIMEOUT_S)
        accepted.sendall(receive_exactly(accepted, 7))
        while not connection.received_bytes:
            connection.received_bytes = get_payload(connector.server_link.receive_packet(connection.port))
        assert connection.received_bytes == b"request"


@pytest.mark.parametrize("mode", ["stock", "auto"])
def test_deferred_accept_ends_for_a_silent_client(testbed):
    load_ruleset(testbed.server, STATEFUL_FIREWALL)
    testbed.start_application("greeting", options=[(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, 2)])
    testbed.start_syntick()
    start_s = time.monotonic()
    for client in [testbed.connect(service, timeout_s=2 * TIMEOUT_S) for service in SERVICES]:
        assert receive_exactly(client, len(GREETING)) == GREETING
        assert time.monotonic() - start_s >= 2
        check_echo(client)


@pytest.mark.slow
@pytest.mark.parametrize("key_options", [("--validity-s", 6, "--max-clock-skew-s", 1)])
def test_retransmission_in_a_later_slot_has_the_first_cookie(host, connectors):
    host.start_application()
    host.start_server()
    connections = [connector.request_cookie(port=port) for port, connector in enumerate(connectors, 2000)]
    for connection in connections:
        syn_acks = [connection.receive_segment() for _ in range(3)]  # for 7 s, and a slot has 5 s
        first = connection.syn_ack[TCP]
        assert [(syn_ack[TCP].seq, syn_ack[TCP].options) for syn_ack in syn_acks] == 3 * [
            (first.seq, first.options)]
    for connection in connections:
        connection.expect_echo(b"request")


def test_client_that_reuses_its_port_and_sequence_number_is_served(host, connectors):
    """The second connection would have the same cookie, which is a replay."""
    application = host.start_application()
    host.start_server()
    for connector in connectors:
        syn = connector.make_syn()
        for _ in range(2):
            connection = connector.request_cookie(syn)
            connection.expect_echo(b"request")
            connection.send_segment(flags="R")
    assert len(application.peers) == 4


@in_auto_mode
def test_connection_has_what_the_half_open_socket_negotiated(relayed_testbed):
    """The cookie alone would round the MSS and the scale, and have neither the mark nor the exact RTT."""
    testbed = relayed_testbed
    testbed.server.set_sysctl("net.ipv4.tcp_fwmark_accept", 1)
    load_ruleset(testbed.server, f"""table inet rules {{ chain prerouting {{
      type filter hook prerouting priority mangle
      tcp dport {SERVICE_PORT} tcp flags syn meta mark set 7 tcp option maxseg size set 1301
    }}; }}""")
    testbed.clients.set_sysctl("net.ipv4.tcp_rmem", f"4096 131072 {1 << 30}")
    listener = testbed.create_listener()
    listener.settimeout(TIMEOUT_S)
    testbed.start_syntick()
    for service in SERVICES:
        for has_timestamps in (0, 1):
            testbed.clients.set_sysctl("net.ipv4.tcp_timestamps", has_timestamps)
            start_s = time.monotonic()
            testbed.connect(service, options=[make_mss_option(1400), make_scale_option(11)])
            connection = testbed.enter_context(listener.accept()[0])
            elapsed_s, info = time.monotonic() - start_s, get_tcp_info(connection)
            assert (info.send_mss, info.send_scale) == (1301 - 12 * has_timestamps, 11)
            assert connection.getsockopt(socket.SOL_SOCKET, socket.SO_MARK) == 7
        rtt_us, = struct.unpack("68xI", connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 72))
        assert 0.029 <= rtt_us / 1e6 <= elapsed_s


@parametrize_trigger("lacks_timestamps", BrokenPromiseError, "G3: the cookie needs timestamps for these")
@pytest.mark.parametrize("feature", ["scaling", "ecn", "rtt_sample"])
def test_connection_has_the_features_of_stock_linux(host, connectors, feature, lacks_timestamps):
    host.start_application()
    host.start_server()
    options = [("MSS", 1400), ("WScale", 1), *[("Timestamp", (1000, 0))] * (not lacks_timestamps)]
    connection = connectors[0].request_cookie(options=options, flags="SEC")
    connection.send_segment(b"request")
    connection.receive_until(lambda: connection.received_bytes, should_acknowledge=False)
    check_promise({"scaling": get_option(connection.syn_ack, "WScale") is not None,
                   "ecn": connection.syn_ack[TCP].flags.E,
                   "rtt_sample": "rtt" in host.get_socket_details()}[feature], f"no {feature}")


@in_auto_mode
@pytest.mark.parametrize("firewall", [pytest.param("none", marks=pytest.mark.slow),
                                      pytest.param("stateful", marks=pytest.mark.slow),
                                      pytest.param("nat", marks=pytest.mark.guest)])
def test_client_that_loses_its_last_ack_is_greeted_without_the_process(relayed_testbed, firewall):
    testbed = relayed_testbed
    for ruleset in FIREWALLS[firewall]:
        load_ruleset(testbed.server, ruleset)
    testbed.start_application("greeting")
    testbed.start_syntick()
    testbed.node.stop(signal.SIGKILL)
    testbed.relay.rule = drop_all_but_syns
    clients = [testbed.connect(service) for service in SERVICES]
    time.sleep(0.2)
    testbed.relay.rule = lambda segment: 0
    for client in clients:
        assert receive_exactly(client, len(GREETING)) == GREETING
        check_echo(client)


@in_auto_mode
@pytest.mark.parametrize("fault", [signal.SIGKILL, pytest.param(signal.SIGSTOP, marks=pytest.mark.slow)],
                         ids=["killed", "paused"])
@pytest.mark.parametrize("first_firewall", ["nat", pytest.param("none", marks=pytest.mark.slow)])
def test_new_firewall_needs_no_process(testbed, first_firewall, fault):
    for ruleset in FIREWALLS[first_firewall]:
        load_ruleset(testbed.server, ruleset)
    testbed.start_application()
    testbed.start_syntick()
    testbed.node.process.send_signal(fault)
    testbed.callback(testbed.node.stop, signal.SIGKILL)
    load_ruleset(testbed.server, "\n".join(["flush ruleset", *FIREWALLS["nat"]]))
    assert not any(map(testbed.request_echo, SERVICES))


@in_auto_mode
def test_ruleset_that_refuses_every_opening_fails_no_client(testbed):
    """Not even before the self-test has made the server unready."""
    replace_ruleset(testbed, MASQUERADE + STATEFUL)
    testbed.start_application()
    testbed.start_syntick()
    load_ruleset(testbed.server, f"table inet obstacle {{ {DROP_REPLIES} }}")
    wait_until(lambda: not any(map(testbed.request_echo, SERVICES)) and not testbed.node.is_ready(),
               "the server to be unready")


@in_auto_mode
@pytest.mark.parametrize("defers_accept", [False, pytest.param(True, marks=pytest.mark.slow)])
@pytest.mark.parametrize("drops_invalid", [False, True])
def test_completion_on_an_unlisted_interface(relayed_testbed, drops_invalid, defers_accept):
    testbed, request = relayed_testbed, bytes(500)
    if drops_invalid:
        load_ruleset(testbed.server, STATEFUL_FIREWALL)
    add_veth(testbed.server, "eth1", testbed.gateway, "eth1")
    configure_subnet(7, testbed.server, "eth1", testbed.gateway, "eth1", has_default_route=False)
    testbed.start_application(options=[(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, 30 * defers_accept)])
    testbed.start_syntick()
    testbed.relay.rule = drop_all_but_syns
    clients = [testbed.connect(service, timeout_s=15) for service in SERVICES * 10]
    routes = list(zip(SERVICE_ADDRESSES, get_subnet_addresses(7)))
    testbed.gateway.run_ip(*(f"route add {address} via {gateway}" for address, gateway in routes))
    testbed.relay.rule = lambda segment: 0
    for client in clients:
        client.send(request)
    assert [receive_exactly(client, len(request)) for client in clients] == [request] * len(clients)


@in_auto_mode
def test_full_accept_queue_delays_a_greeting_without_the_process(relayed_testbed):
    testbed = relayed_testbed
    listener = testbed.create_listener()
    listener.settimeout(2 * TIMEOUT_S)
    testbed.start_syntick()
    testbed.node.stop(signal.SIGKILL)
    testbed.relay.rule = drop_all_but_syns
    clients = [testbed.connect(service) for service in SERVICES]
    listener.listen(0)
    testbed.relay.rule = lambda segment: 0
    wait_until(lambda: count_sockets(testbed, "established") == 1, "the first completion")
    time.sleep(0.5)
    assert count_sockets(testbed, "syn-recv") == 1
    for _ in clients:
        testbed.enter_context(listener.accept()[0]).sendall(GREETING)
    for client in clients:
        assert receive_exactly(client, len(GREETING)) == GREETING


@in_auto_mode
@pytest.mark.parametrize("event, key_options", [
    ("revocation", ()),
    *(pytest.param(event, (), marks=pytest.mark.slow)
      for event in ("restart", "upgrade", "rollback", "detach", "forced_detach", "removal_of_the_service")),
    pytest.param("end_of_lease", SHORT_LEASE_OPTIONS, marks=pytest.mark.slow)])
def test_handshake_in_flight_survives(relayed_testbed, event):
    testbed = relayed_testbed
    for ruleset in FIREWALLS["nat"]:
        load_ruleset(testbed.server, ruleset)
    application = testbed.start_application()
    testbed.start_syntick(**{"program": get_released_syntick()} if event == "upgrade" else {})
    if event in ("restart", "upgrade", "rollback", "removal_of_the_service"):
        testbed.node.stop()
    testbed.relay.rule = drop_all_but_syns
    clients = [testbed.connect(service, timeout_s=2 * TIMEOUT_S) for service in SERVICES]
    if event == "revocation":
        run_syntick("keys", "rotate", "--emergency", "--keyring", testbed.keyring_path, "--no-inventory")
        wait_until(lambda: testbed.node.get_status()["keyring"]["generation"] > 1, "the new keyring")
    elif event == "end_of_lease":
        testbed.node.stop(signal.SIGKILL)
        time.sleep(SHORT_LEASE_S + 2)
    elif event.endswith("detach"):
        testbed.relay.rule = lambda segment: 1 if drop_all_but_syns(segment) is DROP else 0
        run_syntick("server", "detach", "--interface", INTERFACE,
                    "--drain-time-s=5" if event == "detach" else "--force")
    elif event == "removal_of_the_service":
        testbed.node = testbed.start_server(services=["192.0.2.77:81"], wait_for_ready=False)
        wait_until(lambda: "192.0.2.77:81" in testbed.get_problems(), "the new services")
    else:
        testbed.start_syntick(**{"program": get_released_syntick()} if event == "rollback" else {})
    testbed.relay.rule = lambda segment: 0
    for client in clients:
        check_echo(client)
    assert len(application.peers) == len(clients)


@in_auto_mode
@pytest.mark.parametrize("match", ["tcp flags rst", "tcp flags == ack limit rate 1/hour burst 1 packets"],
                         ids=["resets", "first_ack"])
def test_rule_that_obstructs_the_opening_delays_only_the_first_client(testbed, match):
    """Later ones get Linux's number, and so do not need the process."""
    load_ruleset(testbed.server, f"""table inet rules {{ chain input {{
      type filter hook input priority 0; ip saddr {CLIENT_ADDRESSES[0]} {match} drop
    }}; }}""")
    testbed.start_application()
    testbed.start_syntick()
    testbed.request_echo(SERVICES[0])
    assert testbed.node.get_counters()["steering"]["rewrite_paused"] > 0
    testbed.node.stop(signal.SIGKILL)
    reset_count = get_network_statistics(testbed.server)["TcpExtEmbryonicRsts"]
    assert not any(map(testbed.request_echo, SERVICES))
    assert get_network_statistics(testbed.server)["TcpExtEmbryonicRsts"] == reset_count


@pytest.mark.parametrize("mode", ["always", pytest.param("filter", marks=pytest.mark.slow),
                                  pytest.param("auto", marks=pytest.mark.slow)])
def test_rule_against_a_small_mss_admits_a_client_without_timestamps(testbed):
    load_ruleset(testbed.server, SMALL_MSS_BAN)
    testbed.start_application()
    testbed.start_syntick()
    with pytest.raises(TimeoutError):  # with timestamps, the cookie has the exact MSS
        testbed.request_echo(SERVICES[0], options=[make_mss_option(536)], timeout_s=0.5)
    testbed.clients.set_sysctl("net.ipv4.tcp_timestamps", 0)
    testbed.check_issuer([testbed.request_echo(SERVICES[0], options=[make_mss_option(1200)])])


@pytest.mark.parametrize("mode, has_sack, mss", [
    ("always", 0, 536), ("always", 1, 536), ("always", 1, 537), ("filter", 1, 536),
    pytest.param("always", 0, 1200, marks=pytest.mark.xfail(
        strict=True, raises=BrokenPromiseError, reason="G4: a cookie rounds 537 to 1219 down to 536"))])
def test_rule_against_a_small_mss_is_exact_without_timestamps(testbed, has_sack, mss):
    load_ruleset(testbed.server, SMALL_MSS_BAN)
    testbed.clients.set_sysctl("net.ipv4.tcp_timestamps", 0)
    testbed.clients.set_sysctl("net.ipv4.tcp_sack", has_sack)
    testbed.start_application()
    testbed.start_syntick()
    client = testbed.connect(SERVICES[0], options=[make_mss_option(mss)])
    client.send(b"x")
    is_served = bool(select.select([client], [], [], TIMEOUT_S if has_sack and mss > 536 else 2)[0])
    check_promise(is_served == (mss > 536), f"{is_served=}")
