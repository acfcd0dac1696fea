"""When one end aborts or forgets a connection, the other end and the tuple's next user find out."""

import select
import signal
import socket
import time

import pytest

from cookie_reference.packets import RST
from support.admission_suite import GREETING
from support.kernel_host import (DROP_REPLAY_MEMORY, INTERFACE, SERVICE_PORT, SERVICES, Application,
                                 check_echo, receive_exactly)
from support.linux_clients import RESET_ON_CLOSE, close_silently, run_clients
from support.packet_relay import DROP, drop_first_match
from support.processes import run_syntick
from support.routed_host import STATEFUL_FIREWALL, also_in_guest, load_ruleset
from support.waiting import wait_until

pytestmark = pytest.mark.root
# The client then sends no bare ACK: its first segment after the SYN is data, a FIN or a reset.
DEFER_ACK = (socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, 1)
TCP_CLOSE = b"\x07"  # tcpi_state


def count_established_connections(testbed):
    output = testbed.server.run_command("ss", "-tnH", "state", "established", f"sport = :{SERVICE_PORT}")
    return len(output.splitlines())


def test_connection_that_the_client_ends_at_once_does_not_stay_established(testbed):
    testbed.create_listener()
    testbed.start_syntick()
    for options in ([RESET_ON_CLOSE], [RESET_ON_CLOSE, DEFER_ACK], [], [DEFER_ACK]):
        for service in SERVICES * 25:
            for request in (b"", b"request"):
                with testbed.connect(service, options=options) as client:
                    client.sendall(request)
    # A later connection is established only after the earlier ones have been processed.
    testbed.connect(SERVICES[0])
    wait_until(lambda: count_established_connections(testbed) == 1, "only the last connection to remain")


@pytest.mark.parametrize("request_size, has_timestamps", [(0, 1), (100, 1), (100, 0)],
                         ids=["before_data", "after_data", "after_data_without_timestamps"])
def test_client_learns_of_an_abort_whose_reset_was_lost(relayed_testbed, request_size, has_timestamps):
    testbed = relayed_testbed
    testbed.clients.set_sysctl("net.ipv4.tcp_timestamps", has_timestamps)
    testbed.relay.rule = rule = drop_first_match(lambda segment: segment.flags & RST)
    listener = testbed.create_listener(options=[RESET_ON_CLOSE])
    testbed.start_syntick()
    clients = run_clients(testbed.connect)
    for client in clients:
        client.sendall(bytes(request_size))
    for _ in clients:
        with listener.accept()[0] as connection:
            receive_exactly(connection, request_size)
    wait_until(lambda: len(rule.dropped_ports) == len(clients), "the first resets")

    for client in clients:
        client.sendall(b"request")
    for client in clients:
        with pytest.raises(ConnectionResetError):
            client.recv(1)
    assert not select.select([listener], [], [], 0)[0], "a retransmission opened a connection"


@pytest.mark.parametrize("mode", ["auto", pytest.param("always", marks=pytest.mark.guest)])
def test_challenge_ack_after_an_abort_is_reset_without_the_process(relayed_testbed):
    """The server's last data is lost, so its RST is not at the client's next sequence number (RFC 5961)."""
    testbed = relayed_testbed
    listener = testbed.create_listener(options=[RESET_ON_CLOSE])
    testbed.start_syntick()
    clients = run_clients(testbed.connect)
    connections = [listener.accept()[0] for _ in clients]
    for connection in connections:
        connection.sendall(GREETING)
    for client in clients:
        assert receive_exactly(client, len(GREETING)) == GREETING
    testbed.node.stop(signal.SIGKILL)
    testbed.relay.rule = lambda segment: DROP if segment.payload_size else 0
    for connection in connections:
        with connection:
            connection.sendall(b"goodbye")
    for client in clients:
        with pytest.raises(ConnectionResetError):
            client.recv(1)


@pytest.mark.parametrize("mode", ["always"])
def test_tuple_that_is_reused_while_the_process_is_down_is_served_by_the_next_one(relayed_testbed):
    def receive_greetings():
        for client in clients:
            assert receive_exactly(client, len(GREETING)) == GREETING

    testbed = relayed_testbed
    testbed.start_application("greeting")
    testbed.start_syntick()
    testbed.start_filter()
    testbed.insert_filter()
    clients = run_clients(testbed.connect)
    receive_greetings()
    testbed.node.stop(signal.SIGKILL)
    time.sleep(1.5)  # the program takes the process for dead after 1 s
    for client in clients:
        close_silently(client)
    # Linux answers a challenge with a copy of its completion, which would hide the loss of the queued one.
    testbed.relay.rule = lambda segment: DROP if not segment.is_syn and not segment.is_to_server else 0
    clients = run_clients(testbed.connect)
    time.sleep(0.5)
    node = testbed.start_server()
    wait_until(lambda: node.get_counters()["admission_decisions"]["probe_started"] >= len(clients),
               "a challenge for each client")
    testbed.relay.rule = lambda segment: 0
    receive_greetings()


@pytest.mark.parametrize("mode", ["always"])
def test_idle_connection_is_accepted_again_after_its_server_has_lost_all_state(testbed):
    """Its first data is also a late completion."""
    listener = testbed.create_listener()
    testbed.start_syntick()
    client = testbed.connect(SERVICES[0])
    close_silently(listener.accept()[0])
    testbed.node.stop()
    run_syntick("server", "detach", "--force", "--interface", INTERFACE)
    testbed.server.run_command(*DROP_REPLAY_MEMORY)
    testbed.start_server()
    Application(listener, "echo")
    check_echo(client)


@pytest.mark.parametrize("mode", ["always"])
def test_greeting_waits_for_data_if_the_completion_is_lost(relayed_testbed):
    """Nobody repeats a cookie's SYN-ACK."""
    testbed = relayed_testbed
    testbed.relay.rule = drop_first_match(lambda segment: segment.is_bare_ack)
    testbed.start_application("greeting")
    testbed.start_syntick()
    client = testbed.connect(SERVICES[0])
    assert not select.select([client], [], [], 3)[0]
    client.sendall(b"request")
    assert receive_exactly(client, len(GREETING)) == GREETING


def test_thousands_of_forgotten_sessions_are_reset_at_once(testbed):
    listener = testbed.create_listener()
    testbed.start_syntick()
    clients = []
    for service in SERVICES * 2500:
        clients.append(testbed.connect(service))
        with listener.accept()[0] as connection:
            connection.sendall(b"state")
            assert receive_exactly(clients[-1], 5) == b"state"
            clients[-1].setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 1)
            close_silently(connection)

    with select.epoll() as poller:
        start_time = time.monotonic()
        for client in clients:
            client.send(b"move")
            poller.register(client, select.EPOLLONESHOT)  # an error is always reported
        # The time that sending took scales the timeout to the machine.
        deadline = time.monotonic() + 3 + 10 * (time.monotonic() - start_time)
        reset_count = 0
        while reset_count < len(clients) and time.monotonic() < deadline:
            reset_count += len(poller.poll(0.1))
    assert reset_count >= 0.99 * len(clients)


@pytest.mark.parametrize("kind", [pytest.param("echo", marks=pytest.mark.slow), "greeting"])
@pytest.mark.parametrize("ruleset", ["", STATEFUL_FIREWALL], ids=["no_firewall", "stateful_firewall"])
def test_tuple_of_an_abandoned_connection_is_reused(relayed_testbed, kind, ruleset):
    def open_session(service, port):
        client = testbed.connect(service, port)
        if kind == "greeting":
            assert receive_exactly(client, len(GREETING)) == GREETING
        check_echo(client)
        return client

    testbed = relayed_testbed
    load_ruleset(testbed.server, ruleset)
    application = testbed.start_application(kind)
    testbed.start_syntick()
    clients = run_clients(open_session, 50)
    time.sleep(0.5)  # for the delayed ACKs
    for client in clients:
        close_silently(client)
    run_clients(open_session, 50)
    assert len(application.peers) == 2 * len(clients)


@also_in_guest
@pytest.mark.parametrize("ruleset", ["", STATEFUL_FIREWALL], ids=["no_firewall", "stateful_firewall"])
def test_tuple_in_time_wait_is_reused(relayed_testbed, ruleset):
    def run_sessions(service, port):
        for _ in range(4):
            with testbed.connect(service, port) as client:
                check_echo(client)
                assert client.recv(1) == b""
                client.shutdown(socket.SHUT_WR)
                wait_until(lambda: client.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1) == TCP_CLOSE)

    testbed = relayed_testbed
    load_ruleset(testbed.server, ruleset)
    application = testbed.start_application("echo-once")
    testbed.start_syntick()
    client_count = len(run_clients(run_sessions))
    assert len(application.peers) == 4 * client_count
