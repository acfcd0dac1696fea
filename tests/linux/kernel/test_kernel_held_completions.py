"""A client that connects while the accept queue is full is served or reset within a bounded time."""

import contextlib
import ctypes
import dataclasses
import select
import signal
import socket
import struct
import threading
import time

import pytest
from scapy.layers.inet import TCP

from harness.admin import parse_endpoint
from support.admission_suite import GREETING
from support.background import repeat_in_background
from support.cookie_modes import beside_stock, force_cookies
from support.kernel_host import (GATEWAY_IPV4, GATEWAY_IPV6, INTERFACE, SERVICES, Application, check_echo,
                                 receive_exactly)
from support.known_issues import check_promise
from support.linux_clients import FIRST_CLIENT_PORT, RESET_ON_CLOSE, close_silently
from support.packet_relay import DROP
from support.processes import run_syntick
from support.routed_host import (CONTAINER_PORT, PUBLISHED_PORT, STATEFUL_FIREWALL, get_network_statistics,
                                 load_ruleset)
from support.tunnel import parse_packet
from support.waiting import TIMEOUT_S, wait_until

pytestmark = pytest.mark.root

SO_ATTACH_REUSEPORT_CBPF = 51
BACKLOG = 16  # Linux queues one connection more
CLIENT_COUNT = 30
WAITING_COUNT = CLIENT_COUNT - BACKLOG - 1
MAX_HOLD_TIME_S = 60
TIMER_SLACK_S = 2


def is_connected(client):
    return bool(select.select([], [client], [], 0)[1])


def start_client(testbed, service, port=0):
    client = testbed.create_client(service, port, timeout_s=0)
    client.connect_ex(parse_endpoint(service))
    client.settimeout(TIMEOUT_S)
    return client


def overflow_accept_queue(testbed):
    """Return the clients. On stock Linux, those beyond the backlog still retransmit their SYNs."""
    services = SERVICES * (CLIENT_COUNT // len(SERVICES))
    if testbed.mode == "stock":
        clients = [testbed.connect(service) for service in services[:-WAITING_COUNT]]
        time.sleep(0.2)  # for the last ACK
        return clients + [start_client(testbed, service) for service in services[-WAITING_COUNT:]]

    # A full server answers no SYN, so every client gets its cookie before any completion arrives.
    completions = []
    testbed.relay.rule = lambda segment: 0 if segment.is_syn else completions.append(segment)
    with force_cookies(testbed):
        clients = [start_client(testbed, service, port)
                   for port, service in enumerate(services, FIRST_CLIENT_PORT)]
        wait_until(lambda: len({segment.client_port for segment in completions}) == CLIENT_COUNT)
    testbed.relay.rule = lambda segment: 0
    for segment in completions:
        testbed.relay.deliver_segment(segment)
    wait_until(lambda: testbed.node.get_counters()["admission_decisions"]["server_full"] >= 2 * WAITING_COUNT,
               "the process to submit the held completions again")
    return clients


@beside_stock
@pytest.mark.parametrize("signal_number", [None, pytest.param(signal.SIGTERM, marks=pytest.mark.slow),
                                           signal.SIGKILL], ids=["no_restart", "restart", "crash"])
def test_greeting_follows_the_end_of_a_stall(relayed_testbed, signal_number):
    testbed = relayed_testbed
    listener = testbed.create_listener(backlog=BACKLOG)
    testbed.start_syntick()
    clients = overflow_accept_queue(testbed)
    if signal_number and testbed.node:
        testbed.node.stop(signal_number)
        testbed.start_server()

    start_time = time.monotonic()
    application = Application(listener, "greeting")
    for client in clients:
        assert receive_exactly(client, len(GREETING)) == GREETING
    assert time.monotonic() - start_time < 1 + TIMER_SLACK_S
    assert len(application.peers) == CLIENT_COUNT


@beside_stock
def test_greeting_follows_a_stall_of_one_listener_in_a_reuseport_group(testbed):
    """For wildcard listeners, the program's lookup and TCP's select different members of the group."""
    options = [(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)]
    testbed.start_application("greeting", backlog=256, options=options)
    stalled_listener = testbed.create_listener(backlog=BACKLOG, options=options)
    testbed.start_syntick()
    clients = []
    with force_cookies(testbed):
        for service in SERVICES * 40:
            clients.append(start_client(testbed, service))
            time.sleep(0.01)
        stalled_listener.listen(1024)  # at an overflow, Linux's own cookies would lose a greeting
        Application(stalled_listener, "greeting")
        for client in clients:
            assert receive_exactly(client, len(GREETING)) == GREETING


@pytest.mark.parametrize("mode", ["always"])
def test_held_client_that_has_sent_a_reset_opens_no_connection(relayed_testbed):
    testbed = relayed_testbed
    listener = testbed.create_listener(backlog=BACKLOG)
    testbed.start_syntick()
    for client in overflow_accept_queue(testbed):
        client.setsockopt(*RESET_ON_CLOSE)
        client.close()
    wait_until(lambda: testbed.node.get_counters()["steering"]["not_completion"] >= WAITING_COUNT, "the RSTs")
    accepted_count = testbed.node.get_counters()["admission_decisions"]["accepted"]
    Application(listener, "greeting")
    time.sleep(1)  # three submissions
    assert testbed.node.get_counters()["admission_decisions"]["accepted"] == accepted_count


@pytest.mark.parametrize("mode", ["always"])
@pytest.mark.parametrize("service", SERVICES)
def test_late_copy_of_an_aborted_attempt_leaves_the_next_one_held(relayed_testbed, service):
    testbed, completions, port = relayed_testbed, [], FIRST_CLIENT_PORT + CLIENT_COUNT
    listener = testbed.create_listener(backlog=BACKLOG)
    testbed.start_syntick()
    testbed.relay.rule = lambda segment: completions.append(segment) if segment.is_bare_ack else 0
    testbed.connect(service, port, options=[RESET_ON_CLOSE]).close()
    client = testbed.connect(service, port)
    wait_until(lambda: len(completions) >= 2, "both completions")
    overflow_accept_queue(testbed)
    for segment in reversed(completions):
        testbed.relay.deliver_segment(segment)
    time.sleep(0.5)  # for the process to hold them
    Application(listener, "greeting")
    assert receive_exactly(client, len(GREETING)) == GREETING


@pytest.mark.slow
@pytest.mark.parametrize("mode", ["always"])
def test_held_clients_that_open_late_in_a_drain_do_not_fail_the_detach(relayed_testbed):
    testbed = relayed_testbed
    listener = testbed.create_listener(backlog=BACKLOG)
    testbed.start_syntick()
    clients = overflow_accept_queue(testbed)
    threading.Timer(7, Application, [listener, "greeting"]).start()
    run_syntick("server", "detach", "--interface", INTERFACE, "--drain-time-s=12")
    for client in clients:
        assert receive_exactly(client, len(GREETING)) == GREETING


@pytest.mark.parametrize("mode", ["filter"])
def test_detach_refuses_while_the_cookies_of_a_filter_are_held(testbed):
    testbed.create_listener(backlog=0)
    testbed.start_syntick()
    with repeat_in_background(lambda: testbed.create_client(SERVICES[0], timeout_s=0)
                              .connect_ex(parse_endpoint(SERVICES[0])), 0.05):
        wait_until(lambda: testbed.node.get_counters()["admission_decisions"]["server_full"], "a full queue")
        run_syntick("server", "detach", "--interface", INTERFACE, "--drain-time-s=4", expected_code=1)


@pytest.mark.parametrize("mode", ["filter"])
@pytest.mark.parametrize("service", SERVICES)
def test_retransmitted_requests_leave_room_for_a_new_client_in_a_stall(relayed_testbed, service):
    """The copies exceed the rate limit, and the queue of the paused process."""
    testbed, requests = relayed_testbed, []
    listener = testbed.create_listener(backlog=0)
    testbed.start_syntick()
    testbed.connect(service)
    wait_until(testbed.get_socket_details, "a full accept queue")
    testbed.relay.rule = lambda segment: requests.append(segment) if segment.payload_size else 0
    testbed.connect(service).sendall(b"request")
    request = wait_until(lambda: requests, "the request")[0]
    testbed.relay.rule = lambda segment: 0
    testbed.node.process.send_signal(signal.SIGSTOP)
    try:
        for _ in range(50_000):
            testbed.relay.deliver_segment(request)
        client = testbed.connect(service)
        assert not select.select([client], [], [], 0.5)[0], "the client was reset"
    finally:
        testbed.node.process.send_signal(signal.SIGCONT)
    assert testbed.node.get_counters()["steering"]["segment_queue_full"]
    listener.listen(BACKLOG)
    Application(listener, "greeting")
    assert receive_exactly(client, len(GREETING)) == GREETING


def advance_timestamp(segment, tick_count):
    packet = parse_packet(segment.packet)
    value, echo = dict(packet[TCP].options)["Timestamp"]
    packet[TCP].options = [("NOP", None), ("NOP", None), ("Timestamp", ((value + tick_count) % 2**32, echo))]
    del packet[TCP].chksum
    return dataclasses.replace(segment, packet=bytes(packet))


def check_session_survives(testbed, has_outage, stale_request=b"", clock_skew_ms=0, service=SERVICES[0]):
    """An earlier attempt's completion arrives, and 2 s later its request, or else a duplicate."""
    completions = []
    application = testbed.start_application()
    testbed.start_syntick()
    wait_until(lambda: testbed.request_echo(service), "the filter's cookies")
    testbed.relay.rule = lambda segment: (
        completions.append(segment) if not segment.is_syn and segment.client_port == FIRST_CLIENT_PORT
        else 0)
    client = testbed.connect(service, FIRST_CLIENT_PORT)
    client.sendall(stale_request)
    close_silently(client)
    wait_until(lambda: completions and completions[-1].payload_size == len(stale_request), "the completion")
    testbed.relay.rule = lambda segment: 0
    client = testbed.connect(service, FIRST_CLIENT_PORT)
    wait_until(lambda: client.getsockname()[:2] in application.peers, "the session")
    if clock_skew_ms:
        completions = [advance_timestamp(segment, clock_skew_ms) for segment in completions]
    testbed.relay.rule = lambda segment: DROP if has_outage else 0
    testbed.relay.deliver_segment(completions[0])
    time.sleep(2)
    testbed.relay.deliver_segment(completions[-1])
    time.sleep(2)
    check_promise(testbed.node.get_counters()["admission_decisions"]["replaced_abandoned"] == 0,
                  "a live session was replaced")
    testbed.relay.rule = lambda segment: 0
    check_echo(client)


@pytest.mark.slow
@pytest.mark.parametrize("mode", ["filter"])
@pytest.mark.parametrize("has_outage", [False, True], ids=["control", "has_outage"])
def test_session_survives_a_stale_completion_before_an_outage(relayed_testbed, has_outage):
    check_session_survives(relayed_testbed, has_outage)


@pytest.mark.slow
@pytest.mark.parametrize("mode", ["filter"])
def test_session_survives_a_stale_completion_with_a_later_timestamp(relayed_testbed):
    check_session_survives(relayed_testbed, has_outage=True, clock_skew_ms=1500)


@pytest.mark.slow
@pytest.mark.parametrize("has_outage", [False, True], ids=["control", "has_outage"])
@pytest.mark.parametrize("mode", ["filter"])
@pytest.mark.parametrize("service", SERVICES)
def test_session_survives_two_segments_that_the_secret_can_forge(relayed_testbed, has_outage, service):
    """They have a valid cookie, and later timestamps than the session's."""
    check_session_survives(relayed_testbed, has_outage, b"request", clock_skew_ms=600_000, service=service)


@pytest.mark.slow
@pytest.mark.parametrize("mode", ["filter"])
@pytest.mark.parametrize("has_outage, has_timestamps", [(False, False), (True, True), (True, False)])
@pytest.mark.parametrize("service", SERVICES)
def test_session_survives_a_second_stale_segment(relayed_testbed, has_outage, has_timestamps, service):
    relayed_testbed.clients.set_sysctl("net.ipv4.tcp_timestamps", int(has_timestamps))
    check_session_survives(relayed_testbed, has_outage, b"request", service=service)


@pytest.mark.parametrize("mode", ["filter"])
def test_abandoned_tuple_is_reused_by_a_client_whose_clock_has_restarted(relayed_testbed):
    def advance_clock(segment):
        if not segment.is_to_server or segment.payload_size == 0:
            return 0
        testbed.relay.deliver_segment(advance_timestamp(segment, 200_000))
        return DROP

    testbed = relayed_testbed
    load_ruleset(testbed.clients, STATEFUL_FIREWALL)
    testbed.start_application()
    testbed.start_syntick()
    wait_until(lambda: testbed.request_echo(SERVICES[0]), "the filter's cookies")
    testbed.relay.rule = advance_clock
    client = testbed.connect(SERVICES[0], FIRST_CLIENT_PORT)
    check_echo(client)
    time.sleep(0.3)  # for its delayed ACK
    close_silently(client)
    testbed.relay.rule = lambda segment: 0
    client = testbed.connect(SERVICES[0], FIRST_CLIENT_PORT)
    check_echo(client)
    assert testbed.node.get_counters()["admission_decisions"]["replaced_abandoned"] == 1


@pytest.mark.parametrize("mode", [pytest.param("always", marks=pytest.mark.guest)])
@pytest.mark.parametrize("has_timestamps", [False, True])
def test_abandoned_tuple_is_reused_by_a_client_with_a_stateful_firewall(relayed_testbed, has_timestamps):
    def list_acks():
        return {segment.sequence: segment for segment in completions if segment.is_bare_ack}.values()

    testbed, completions = relayed_testbed, []
    testbed.clients.set_sysctl("net.ipv4.tcp_timestamps", int(has_timestamps))
    load_ruleset(testbed.clients, STATEFUL_FIREWALL)
    listener = testbed.create_listener()
    listener.settimeout(TIMEOUT_S)
    testbed.start_syntick()
    # The server gets both completions late, because Linux would answer a SYN on a tuple that is in use.
    testbed.relay.rule = lambda segment: 0 if segment.is_syn else completions.append(segment)
    for service in SERVICES:
        testbed.connect(service, FIRST_CLIENT_PORT, options=[RESET_ON_CLOSE]).close()
    clients = [testbed.connect(service, FIRST_CLIENT_PORT) for service in SERVICES]
    wait_until(lambda: len(list_acks()) == 2 * len(SERVICES), "all completions")
    testbed.relay.rule = lambda segment: 0
    for index, segment in enumerate(list_acks()):
        testbed.relay.deliver_segment(segment)
        if index < len(SERVICES):
            testbed.enter_context(listener.accept()[0])
    Application(listener, "greeting")
    for client in clients:
        assert receive_exactly(client, len(GREETING)) == GREETING


@pytest.mark.parametrize("mode", ["always"])
def test_selector_of_a_reuseport_group_avoids_a_full_listener(testbed):
    def select_member(index):
        code = ctypes.create_string_buffer(struct.pack("HBBI", 0x06, 0, 0, index))  # return index
        program = struct.pack("HP", 1, ctypes.addressof(code))
        listeners[0].setsockopt(socket.SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, program)

    endpoint = parse_endpoint(SERVICES[0])
    listeners = [testbed.enter_context(socket.create_server(endpoint, backlog=size, reuse_port=True))
                 for size in (0, 128)]
    select_member(0)
    testbed.connect(SERVICES[0])
    wait_until(testbed.get_socket_details, "a full accept queue")
    select_member(1)
    Application(listeners[1], "echo")
    testbed.start_syntick(services=SERVICES[:1])
    assert all(testbed.request_echo(SERVICES[0]) for _ in range(30))


@pytest.mark.parametrize("mode", ["always"])
def test_stalled_listener_in_a_reuseport_group_blocks_only_its_share(testbed):
    """One of two listeners: half of the clients are served, where two selections would leave a quarter."""
    options, client_count = [(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)], 600
    application = testbed.start_application("close", options=options)
    testbed.create_listener(backlog=1, options=options)
    testbed.start_syntick()
    for service in SERVICES * (client_count // len(SERVICES)):
        start_client(testbed, service)
    wait_until(lambda: len(application.peers) > 0.38 * client_count, "the other listener's share")


@pytest.mark.parametrize("mode", ["always"])
@pytest.mark.parametrize("outage", ["link", "route"])
def test_greeting_follows_an_outage_at_the_end_of_a_stall(relayed_testbed, outage):
    testbed = relayed_testbed
    listener = testbed.create_listener(backlog=BACKLOG)
    testbed.server.set_sysctl("net.ipv6.conf.all.keep_addr_on_down", 1)
    testbed.start_syntick()
    clients = overflow_accept_queue(testbed)
    if outage == "link":
        testbed.server.run_ip(f"link set {INTERFACE} down")
    else:
        testbed.server.run_ip(f"route delete default via {GATEWAY_IPV4}",
                              f"route delete ::/0 via {GATEWAY_IPV6}")
    Application(listener, "greeting")
    time.sleep(2)
    testbed.server.run_ip(f"link set {INTERFACE} up")
    testbed.server.set_default_routes(GATEWAY_IPV4, GATEWAY_IPV6)
    for client in clients:
        assert receive_exactly(client, len(GREETING)) == GREETING


@pytest.mark.slow
@pytest.mark.parametrize("mode", ["always"])
def test_client_with_data_is_served_if_the_stall_ends_after_its_last_retransmission(relayed_testbed):
    testbed = relayed_testbed
    listener = testbed.create_listener(backlog=BACKLOG)
    testbed.start_syntick()
    clients = overflow_accept_queue(testbed)
    deferred_count = testbed.node.get_counters()["completions"]["valid"]
    for client in clients:
        client.sendall(b"request")
    wait_until(lambda: testbed.node.get_counters()["completions"]["valid"] >= deferred_count + WAITING_COUNT)
    testbed.relay.rule = lambda segment: DROP if segment.is_to_server else 0
    time.sleep(1)
    listener.listen(CLIENT_COUNT)
    application = Application(listener, "greeting")
    wait_until(lambda: len(application.peers) == CLIENT_COUNT, "all connections", MAX_HOLD_TIME_S + TIMEOUT_S)
    for client in clients:
        assert receive_exactly(client, len(GREETING)) == GREETING


@beside_stock
def test_requests_of_several_segments_survive_a_stall_behind_dnat(relayed_testbed):
    testbed, request = relayed_testbed, bytes(4000)
    container = testbed.create_container()
    load_ruleset(testbed.server, PUBLISHED_PORT)
    listener = testbed.create_listener(CONTAINER_PORT, BACKLOG, namespace=container)
    testbed.start_container_syntick(container)
    with container.enter():
        clients = overflow_accept_queue(testbed)
    connected_clients = list(filter(is_connected, clients))
    for client in connected_clients:
        client.sendall(request)
    time.sleep(0.5)
    Application(listener, "echo")
    for client in clients:
        if client not in connected_clients:
            client.sendall(request)
        assert receive_exactly(client, len(request)) == request


@pytest.mark.parametrize("mode", ["always", pytest.param("filter", marks=pytest.mark.slow)])
def test_segment_that_overtakes_its_completion_is_not_reset_behind_dnat(relayed_testbed):
    """No control: Linux resets such a segment if it has issued a cookie."""
    testbed = relayed_testbed
    container = testbed.create_container()
    load_ruleset(testbed.server, PUBLISHED_PORT)
    testbed.server.set_sysctl("net.netfilter.nf_conntrack_tcp_be_liberal", 1)
    testbed.start_application(port=CONTAINER_PORT, namespace=container)
    testbed.relay.rule = lambda segment: 0.1 * (segment.is_to_server and not 0 < segment.payload_size < 1000)
    testbed.start_container_syntick(container)
    with container.enter():
        for service in SERVICES:
            testbed.request_echo(service, size=1800, options=[(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)])
        assert testbed.node.get_counters()["admission_decisions"]["early_segment"] >= len(SERVICES)
    assert get_network_statistics(testbed.clients)["TcpEstabResets"] == 0


@pytest.mark.slow
@beside_stock
def test_no_client_stays_half_accepted_during_an_endless_stall(relayed_testbed):
    """Half of the clients send a request."""
    testbed = relayed_testbed
    load_ruleset(testbed.server, STATEFUL_FIREWALL)
    listener = testbed.create_listener(backlog=BACKLOG)
    testbed.start_syntick()
    start_time = time.monotonic()
    clients = list(filter(is_connected, overflow_accept_queue(testbed)))
    deadline = time.monotonic() + MAX_HOLD_TIME_S + TIMER_SLACK_S
    for index, client in enumerate(clients):
        client.sendall(b"request" * (index // len(SERVICES) % 2))
    if testbed.node:
        testbed.node.stop(signal.SIGKILL)
        testbed.start_server()
        timeout_s = start_time + MAX_HOLD_TIME_S - time.monotonic()
        assert not select.select(clients, [], [], timeout_s)[0], "a client was reset early"
        time.sleep(max(deadline - time.monotonic(), 0))

    for client in select.select(clients, [], [], 0)[0]:
        with pytest.raises(ConnectionResetError):
            client.recv(1)
        clients.remove(client)
    with contextlib.ExitStack() as connections:
        accepted_ports = [connections.enter_context(listener.accept()[0]).getpeername()[1]
                          for _ in range(BACKLOG + 1)]
    assert sorted(client.getsockname()[1] for client in clients) == sorted(accepted_ports)
