"""A client stays connected when Linux discards the handshake that it has answered."""

import dataclasses

import pytest
from scapy.layers.inet import TCP

from support.host_features import REDIRECT_PORT
from support.kernel_host import INTERFACE, SERVICE_PORT, SERVICES, check_echo
from support.linux_clients import (FIRST_CLIENT_PORT, RESET_ON_CLOSE, get_tcp_info, has_cookie,
                                   make_mss_option, make_scale_option)
from support.packet_relay import DROP, drop_first_match
from support.routed_host import STATEFUL_FIREWALL, load_ruleset
from support.tunnel import parse_packet
from support.waiting import TIMEOUT_S, wait_until

pytestmark = pytest.mark.root

CLIENT_OPTIONS = [make_mss_option(1300), make_scale_option(3)]
NEGOTIATED_OPTIONS = 15  # timestamps, SACK, window scaling and ECN


def count_sockets(testbed, state, port=SERVICE_PORT):
    output = testbed.server.run_command("ss", "-tnH", "state", state, f"sport = :{port}")
    return len(output.splitlines())


def discard_handshakes(testbed, port=SERVICE_PORT):
    """Linux does so when a qdisc drops a repeated SYN-ACK."""
    testbed.server.set_link_loss(INTERFACE, True)
    wait_until(lambda: count_sockets(testbed, "syn-recv", port) == 0, "Linux to discard its handshakes")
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
        testbed.relay.rule = lambda segment: DROP if segment.is_bare_ack and segment.is_to_server else 0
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
    """It starts no cookies, meets no SYN rule again, and survives the loss of its first segment."""
    testbed = relayed_testbed
    testbed.start_application()
    testbed.start_syntick()
    testbed.relay.rule = lambda segment: DROP if segment.is_bare_ack and segment.is_to_server else 0
    clients = [testbed.connect(service) for service in SERVICES]
    discard_handshakes(testbed)
    ports = ", ".join(str(client.getsockname()[1]) for client in clients)
    load_ruleset(testbed.server, f"""table inet bans {{ chain input {{
      type filter hook input priority 0; tcp sport {{ {ports} }} tcp flags syn drop
    }}; }}""")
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
    testbed.relay.rule = lambda segment: DROP if segment.is_bare_ack and segment.is_to_server else 0
    clients = [testbed.connect(service) for service in SERVICES]
    discard_handshakes(testbed, REDIRECT_PORT)
    for client in clients:
        check_echo(client)
