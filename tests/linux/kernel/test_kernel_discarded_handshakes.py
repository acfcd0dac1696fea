"""A client stays connected when Linux discards the handshake that it has answered."""

import dataclasses
import signal
import socket

import pytest
from scapy.layers.inet import TCP

from cookie_reference.packets import ACK, CWR, ECE
from harness.namespace import add_veth
from support.host_features import REDIRECT_PORT
from support.kernel_host import INTERFACE, SERVICE_PORT, SERVICES, check_echo
from support.known_issues import BrokenPromiseError, check_promise, parametrize_trigger
from support.linux_clients import (FAST_OPEN_CONNECT, FIRST_CLIENT_PORT, RESET_ON_CLOSE, get_tcp_info,
                                   has_cookie, make_mss_option, make_scale_option)
from support.packet_relay import DROP, drop_first_match
from support.routed_host import (SERVICE_ADDRESSES, STATEFUL_FIREWALL, configure_subnet,
                                 get_subnet_addresses, load_ruleset)
from support.tunnel import parse_packet
from support.waiting import TIMEOUT_S, wait_until
from test_kernel_firewall import RULESETS, get_rule_counts, replace_ruleset

pytestmark = pytest.mark.root

CLIENT_OPTIONS = [make_mss_option(1300), make_scale_option(3)]
NEGOTIATED_OPTIONS = 15  # timestamps, SACK, window scaling and ECN
UNRELATED_NAT = """table inet nat { chain translate {
  type nat hook postrouting priority srcnat; ip saddr 198.19.7.0/24 masquerade
}; }"""


def count_sockets(testbed, state, port=SERVICE_PORT):
    output = testbed.server.run_command("ss", "-tnH", "state", state, f"sport = :{port}")
    return len(output.splitlines())


def crowd_syn_queue(testbed, port=SERVICE_PORT):
    """With too few SYNs to start cookies."""
    testbed.send_forged_syns(200)
    wait_until(lambda: count_sockets(testbed, "syn-recv", port) > 150, "the forged SYNs")


def drop_completions(segment):
    is_ack = segment.flags & ~(ECE | CWR) == ACK and segment.payload_size == 0  # Accurate ECN sets them
    return DROP if is_ack and segment.is_to_server else 0


def is_served(client):
    try:
        check_echo(client)
    except ConnectionResetError:
        return False
    return True


def discard_handshakes(testbed, port=SERVICE_PORT, has_flood=True, remaining_count=0):
    """Linux does so when a qdisc drops a repeated SYN-ACK."""
    if has_flood:
        crowd_syn_queue(testbed, port)
    testbed.server.set_link_loss(INTERFACE, True)
    wait_until(lambda: count_sockets(testbed, "syn-recv", port) == remaining_count,
               "Linux to discard its handshakes")
    testbed.server.set_link_loss(INTERFACE, False)


def change_source_port(segment):
    packet = parse_packet(segment.packet)
    packet[TCP].sport ^= 1
    del packet[TCP].chksum
    return dataclasses.replace(segment, packet=bytes(packet))


def get_negotiation(connection):
    info = get_tcp_info(connection)
    return info.options & NEGOTIATED_OPTIONS, info.send_scale, info.receive_scale, info.send_mss


@pytest.mark.parametrize("mode, has_firewall", [
    ("auto", False),
    pytest.param("auto", True, marks=pytest.mark.slow),
    pytest.param("stock", False, marks=pytest.mark.slow)])
def test_late_completion_opens_the_negotiated_connection(relayed_testbed, has_firewall):
    testbed = relayed_testbed
    if has_firewall:
        load_ruleset(testbed.server, STATEFUL_FIREWALL)
    testbed.clients.set_sysctl("net.ipv4.tcp_ecn", 1)
    listener = testbed.create_listener()
    listener.settimeout(TIMEOUT_S)
    testbed.start_syntick()
    for service in SERVICES:
        testbed.relay.rule = lambda segment: 0
        testbed.connect(service, options=CLIENT_OPTIONS)
        expected = get_negotiation(testbed.enter_context(listener.accept()[0]))
        testbed.relay.rule = drop_completions
        client = testbed.connect(service, options=CLIENT_OPTIONS)
        assert not has_cookie(client)
        discard_handshakes(testbed)
        client.send(b"request")
        if testbed.mode == "stock":
            with pytest.raises(ConnectionResetError):
                client.recv(1)
            continue
        connection = testbed.enter_context(listener.accept()[0])
        assert get_negotiation(connection) == expected
        assert connection.recv(100) == b"request"
        connection.send(b"response")
        assert client.recv(100) == b"response"


@pytest.mark.parametrize("mode", ["auto"])
@pytest.mark.parametrize("is_discarded", [False, True])
@pytest.mark.parametrize("service", SERVICES)
def test_replayed_or_altered_completion_opens_no_connection(relayed_testbed, service, is_discarded):
    def hold_completions(segment):
        if segment.is_syn or not segment.is_to_server:
            return 0
        completions.append(segment)
        return DROP if is_discarded and segment.is_bare_ack else 0

    testbed, completions = relayed_testbed, []
    application = testbed.start_application()
    testbed.start_syntick()
    testbed.relay.rule = hold_completions
    with testbed.connect(service, options=[RESET_ON_CLOSE]) as client:
        if is_discarded:
            discard_handshakes(testbed)
            testbed.relay.deliver_segment(change_source_port(completions[0]))
        check_echo(client)
        replays = list(completions)
        testbed.relay.rule = lambda segment: 0
    wait_until(lambda: count_sockets(testbed, "established") == 0, "the end of the connection")
    for segment in replays:
        testbed.relay.deliver_segment(segment)
    testbed.request_echo(service)
    assert len(application.peers) == 2


@pytest.mark.parametrize("mode", ["auto"])
def test_late_completion_is_not_taken_for_a_cookie(relayed_testbed):
    """It starts no cookies, and survives the loss of its first segment."""
    testbed = relayed_testbed
    testbed.start_application()
    testbed.start_syntick()
    testbed.relay.rule = drop_completions
    clients = [testbed.connect(service) for service in SERVICES]
    discard_handshakes(testbed)
    for client in clients:
        testbed.relay.rule = drop_first_match(lambda segment: segment.payload_size != 0)
        check_echo(client, size=3000)
    assert not any(testbed.request_echo(service, FIRST_CLIENT_PORT) for service in SERVICES)


@pytest.mark.parametrize("mode", ["auto"])
def test_completion_after_its_clients_reset_opens_no_connection(relayed_testbed):
    def hold_completions(segment):
        if segment.is_to_server and segment.is_bare_ack:
            completions.append(segment)
            return DROP
        return 0

    testbed, completions = relayed_testbed, []
    application = testbed.start_application()
    testbed.start_syntick()
    testbed.relay.rule = hold_completions
    for service in SERVICES:
        testbed.connect(service, options=[RESET_ON_CLOSE]).close()
    wait_until(lambda: count_sockets(testbed, "syn-recv") == 0, "the resets")
    testbed.relay.rule = lambda segment: 0
    for segment in completions:
        testbed.relay.deliver_segment(segment)
    testbed.request_echo(SERVICES[0])
    assert completions and len(application.peers) == 1


@pytest.mark.parametrize("mode", ["auto"])
def test_late_completion_on_a_redirected_port(relayed_testbed):
    testbed = relayed_testbed
    load_ruleset(testbed.server, f"""table inet ports {{ chain translate {{
      type nat hook prerouting priority dstnat; tcp dport {SERVICE_PORT} redirect to :{REDIRECT_PORT}
    }}; }}""")
    testbed.start_application(port=REDIRECT_PORT)
    testbed.start_syntick(may_be_unready=True)
    testbed.relay.rule = drop_completions
    clients = [testbed.connect(service) for service in SERVICES]
    discard_handshakes(testbed, REDIRECT_PORT)
    for client in clients:
        check_echo(client)


@pytest.mark.parametrize("mode", ["auto"])
@pytest.mark.parametrize("has_nat, is_process_dead", [
    (True, False),
    pytest.param(False, False, marks=pytest.mark.slow),
    pytest.param(True, True, marks=pytest.mark.slow)])
def test_ban_after_the_syn_refuses_a_late_completion(relayed_testbed, has_nat, is_process_dead):
    testbed = relayed_testbed
    load_ruleset(testbed.server, """table inet bans { set ports { type inet_service; }; chain input {
      type filter hook input priority 0; ct state established accept
      tcp sport @ports tcp flags syn reject with tcp reset
    }; }""")
    if has_nat:
        load_ruleset(testbed.server, UNRELATED_NAT)
    testbed.start_application()
    testbed.start_syntick()
    testbed.relay.rule = drop_completions
    clients = [testbed.connect(service, port) for port in (FIRST_CLIENT_PORT, 0) for service in SERVICES]
    load_ruleset(testbed.server, f"add element inet bans ports {{ {FIRST_CLIENT_PORT} }}")
    if is_process_dead:
        testbed.node.stop()
        testbed.start_syntick()  # once it is ready, it has checked the new ruleset
        testbed.node.stop(signal.SIGKILL)
    discard_handshakes(testbed)
    testbed.server.run_command("conntrack", "-F")
    assert list(map(is_served, clients)) == [False, False, True, True]


@pytest.mark.slow
@pytest.mark.parametrize("mode", ["auto"])
@parametrize_trigger("is_discarded", BrokenPromiseError, "N15: a ban may have been added since the real SYN")
def test_rules_count_a_late_completion_once(relayed_testbed, is_discarded):
    testbed = relayed_testbed
    replace_ruleset(testbed, RULESETS["drop"])
    testbed.start_application()
    testbed.start_syntick()
    testbed.relay.rule = drop_completions
    client = testbed.connect(SERVICES[0])
    if is_discarded:
        discard_handshakes(testbed)
    syn_count = get_rule_counts(testbed)["connections"]
    check_echo(client)
    assert syn_count > 0
    check_promise(get_rule_counts(testbed)["connections"] == syn_count, "the rules saw another SYN")


@pytest.mark.parametrize("mode", ["auto"])
def test_late_completion_is_served_without_a_flood(relayed_testbed):
    testbed = relayed_testbed
    testbed.start_application()
    testbed.start_syntick()
    testbed.relay.rule = drop_completions
    clients = [testbed.connect(service) for service in SERVICES]
    discard_handshakes(testbed, has_flood=False)
    assert all(map(is_served, clients))


@pytest.mark.parametrize("mode", ["auto"])
@pytest.mark.parametrize("is_interface_deleted", [False, True])
def test_request_that_arrived_on_another_interface_is_served_once(relayed_testbed, is_interface_deleted):
    """The interface exists for the SYN or for the duplicate."""
    def add_interface():
        add_veth(testbed.server, "eth1", testbed.gateway, "eth1")
        configure_subnet(7, testbed.server, "eth1", testbed.gateway, "eth1", has_default_route=False)

    testbed, segments = relayed_testbed, []
    listener = testbed.create_listener()
    listener.settimeout(TIMEOUT_S)
    testbed.start_syntick()
    crowd_syn_queue(testbed)
    if is_interface_deleted:
        add_interface()
    testbed.relay.rule = lambda segment: segments.append(segment) or drop_completions(segment)
    with testbed.connect(SERVICES[0], options=[RESET_ON_CLOSE]) as client:
        if not is_interface_deleted:
            add_interface()
        testbed.gateway.run_ip(f"route add {SERVICE_ADDRESSES[0]} via {get_subnet_addresses(7)[0]}")
        client.send(b"request")
        assert testbed.enter_context(listener.accept()[0]).recv(100) == b"request"
    wait_until(lambda: count_sockets(testbed, "established") == 0, "the end of the connection")
    testbed.gateway.run_ip("link del eth1" if is_interface_deleted else f"route del {SERVICE_ADDRESSES[0]}")
    testbed.relay.rule = lambda segment: 0
    testbed.relay.deliver_segment(next(segment for segment in segments if segment.payload_size != 0))
    testbed.connect(SERVICES[0], FIRST_CLIENT_PORT)
    connection, peer = listener.accept()
    connection.close()
    assert peer[1] == FIRST_CLIENT_PORT


@pytest.mark.parametrize("mode", ["auto"])
def test_late_completion_survives_a_copy_of_its_syn(relayed_testbed):
    testbed, segments = relayed_testbed, []
    load_ruleset(testbed.server, STATEFUL_FIREWALL)
    testbed.start_application()
    testbed.start_syntick()
    testbed.relay.rule = lambda segment: segments.append(segment) or drop_completions(segment)
    clients = [testbed.connect(service) for service in SERVICES]
    discard_handshakes(testbed)
    for syn in [segment for segment in segments if segment.is_syn and segment.is_to_server]:
        testbed.relay.deliver_segment(syn)
    wait_until(lambda: count_sockets(testbed, "syn-recv") == len(clients), "the second handshakes")
    assert all(map(is_served, clients))


@pytest.mark.parametrize("mode", ["auto"])
def test_copy_of_a_syn_does_not_revive_an_aborted_handshake(relayed_testbed):
    def deliver_syn():
        testbed.relay.deliver_segment(segments[0])
        wait_until(lambda: count_sockets(testbed, "syn-recv") == 1, "another handshake")

    testbed, segments = relayed_testbed, []
    application = testbed.start_application()
    testbed.start_syntick()
    testbed.relay.rule = lambda segment: segments.append(segment) or drop_completions(segment)
    with testbed.connect(SERVICES[0], FIRST_CLIENT_PORT, options=[RESET_ON_CLOSE]):
        discard_handshakes(testbed)
        deliver_syn()
    wait_until(lambda: count_sockets(testbed, "syn-recv") == 0, "the reset")
    testbed.relay.rule = lambda segment: DROP if segment.client_port == FIRST_CLIENT_PORT else 0
    deliver_syn()
    testbed.relay.deliver_segment(next(segment for segment in segments if segment.is_bare_ack))
    testbed.request_echo(SERVICES[0])
    assert len(application.peers) == 1


@pytest.mark.slow
@pytest.mark.parametrize("mode", ["auto"])
@pytest.mark.parametrize("obstacle", ["none", "second_interface", "ignored_ack", "accurate_ecn", "small_mss"])
def test_late_completion_is_served_despite_an_obstacle(relayed_testbed, obstacle):
    """Unless the handshake has kept Linux's number. That client is reset, as on stock Linux."""
    testbed = relayed_testbed
    testbed.relay.rule = drop_completions
    if obstacle == "second_interface":
        testbed.server.run_ip("link add br0 up type bridge")
    elif obstacle == "accurate_ecn":
        if "tcp_ecn_option" not in testbed.server.run_command("ls", "/proc/sys/net/ipv4"):
            pytest.skip("this kernel has no Accurate ECN")
        for namespace in (testbed.clients, testbed.server):
            namespace.set_sysctl("net.ipv4.tcp_ecn", 3)
    elif obstacle == "ignored_ack":
        testbed.relay.rule = lambda segment: 0
        load_ruleset(testbed.server, f"""table inet loss {{ chain input {{
          type filter hook input priority 0; tcp sport {FIRST_CLIENT_PORT} tcp flags == ack drop
        }}; }}""")
    testbed.start_application()
    testbed.start_syntick()
    options = [(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 500)] if obstacle == "small_mss" else []
    client = testbed.connect(SERVICES[0], FIRST_CLIENT_PORT, options=options)
    discard_handshakes(testbed)
    load_ruleset(testbed.server, "flush ruleset")
    assert is_served(client) == (obstacle not in ("accurate_ecn", "small_mss"))


@pytest.mark.slow
@pytest.mark.parametrize("mode", ["auto"])
def test_fast_open_handshake_is_not_discarded(relayed_testbed):
    testbed = relayed_testbed
    for namespace in (testbed.clients, testbed.server):
        namespace.set_sysctl("net.ipv4.tcp_fastopen", 0x607)  # for every listener, and without cookies
    testbed.start_application()
    testbed.start_syntick()
    testbed.relay.rule = drop_completions
    client = testbed.connect(SERVICES[0], options=[FAST_OPEN_CONNECT])
    check_echo(client)
    discard_handshakes(testbed, remaining_count=1)
    check_echo(client)
