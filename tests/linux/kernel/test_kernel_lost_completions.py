"""A client is served, or at least reset, if its first completion is corrupted, lost or held."""

import dataclasses
import signal
import socket
import time

import pytest

from cookie_reference.packets import RST
from support.admission_suite import GREETING
from support.kernel_host import SERVICE_PORT, SERVICES, check_echo, receive_exactly
from support.known_issues import check_promise
from support.linux_clients import close_silently, run_clients
from support.packet_relay import DROP, drop_first_match
from support.routed_host import load_ruleset
from support.waiting import TIMEOUT_S, wait_until
from test_kernel_discarded_handshakes import discard_handshakes, is_served

pytestmark = pytest.mark.root

KEEPALIVE_OPTIONS = [(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1),
                     (socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 1),
                     (socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1),
                     (socket.IPPROTO_TCP, socket.TCP_KEEPCNT, 60)]
RESETTING_FIREWALL = f"""table inet firewall {{ chain input {{
  type filter hook input priority 0
  iif lo accept; ct state established,related accept; ct state new tcp dport {SERVICE_PORT} accept
  meta l4proto tcp reject with tcp reset
}}; }}"""


def is_client_ack(segment):
    return segment.is_to_server and segment.is_bare_ack


def flip_reset_flag(segment):
    """Leaves the checksum unchanged."""
    packet = bytearray(segment.packet)
    packet[(20 if packet[0] >> 4 == 4 else 40) + 13] ^= RST
    return dataclasses.replace(segment, packet=bytes(packet))


def connect_with_corrupted_completion(testbed, service):
    def hold_completion(segment):
        if not is_client_ack(segment):
            return 0
        completions.append(segment)
        return DROP

    completions = []
    testbed.relay.rule = hold_completion
    client = testbed.connect(service)
    wait_until(lambda: completions, "the completion")
    testbed.relay.deliver_segment(flip_reset_flag(completions[0]))
    return client


@pytest.mark.parametrize("mode", ["always"])
def test_reset_with_a_bad_checksum_aborts_no_handshake(relayed_testbed):
    testbed = relayed_testbed
    testbed.start_application()
    testbed.start_syntick()
    for service in SERVICES:
        check_echo(connect_with_corrupted_completion(testbed, service))


@pytest.mark.slow
@pytest.mark.parametrize("mode", ["auto"])
def test_reset_with_a_bad_checksum_erases_no_linux_handshake(relayed_testbed):
    testbed = relayed_testbed
    testbed.start_application()
    testbed.start_syntick()
    clients = [connect_with_corrupted_completion(testbed, service) for service in SERVICES]
    discard_handshakes(testbed)
    for client in clients:
        check_echo(client)


@pytest.mark.slow
@pytest.mark.parametrize("mode", ["always", "filter"])
def test_keepalives_after_a_lost_completion_open_and_reset_nothing(relayed_testbed):
    """Another server may hold the completion, or have its connection."""
    testbed = relayed_testbed
    application = testbed.start_application("greeting")
    testbed.start_syntick()
    testbed.relay.rule = drop_first_match(is_client_ack)
    clients = [testbed.connect(service, options=KEEPALIVE_OPTIONS) for service in SERVICES]
    time.sleep(12)
    assert not application.peers, "a keepalive opened a session, which another server may have too"
    errors = [client.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR) for client in clients]
    assert set(errors) == {0}
    for client in clients:
        client.sendall(b"request")
        assert receive_exactly(client, len(GREETING)) == GREETING


@pytest.mark.slow
@pytest.mark.parametrize("mode", ["filter"])
@pytest.mark.parametrize("service", SERVICES)
@pytest.mark.parametrize("is_paused", [False, True])
def test_keepalives_do_not_reset_a_held_client(testbed, service, is_paused):
    """A paused process searches no segment, like one whose budget is used up."""
    listener = testbed.create_listener(backlog=0)
    testbed.start_syntick()
    if is_paused:
        testbed.node.process.send_signal(signal.SIGSTOP)
    clients = [testbed.connect(service, options=KEEPALIVE_OPTIONS) for _ in range(3)]
    time.sleep(8)
    testbed.node.process.send_signal(signal.SIGCONT)
    listener.settimeout(TIMEOUT_S)
    for _ in clients:
        testbed.enter_context(listener.accept()[0]).sendall(GREETING)
    for client in clients:
        assert receive_exactly(client, len(GREETING)) == GREETING


@pytest.mark.slow
@pytest.mark.parametrize("mode", ["filter"])
@pytest.mark.parametrize("is_start_lost", [False, True])
def test_rule_resets_no_client_on_the_tuple_of_an_abandoned_connection(relayed_testbed, is_start_lost):
    """With `is_start_lost`, the final ACK and the first data are lost, and a later segment arrives."""
    def open_session(service, port):
        client = testbed.connect(service, port)
        check_echo(client)
        return client

    def send_two_segments(service, port):
        client = testbed.connect(service, port, options=[(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)])
        try:
            client.sendall(b"first")
            client.sendall(b"second")
            return receive_exactly(client, 11) == b"firstsecond" and is_served(client)
        except (ConnectionResetError, BrokenPipeError):
            return False

    testbed = relayed_testbed
    load_ruleset(testbed.server, RESETTING_FIREWALL)
    testbed.start_application()
    testbed.start_syntick()
    clients = run_clients(open_session, 4)
    time.sleep(0.5)  # for the delayed ACKs
    for client in clients:
        close_silently(client)
    if is_start_lost:
        drop_ack = drop_first_match(is_client_ack)
        drop_data = drop_first_match(lambda segment: segment.is_to_server and segment.payload_size != 0)
        testbed.relay.rule = lambda segment: (drop_ack if segment.is_bare_ack else drop_data)(segment)
    results = run_clients(send_two_segments, 4)
    check_promise(all(results), f"clients were reset: {results=}")
