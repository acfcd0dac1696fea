"""Genuine completions in faults, and the limits within which each is served once or reset."""

import contextlib
import ipaddress
import itertools
import shutil
import signal
import socket
import time

import pytest

from cookie_reference.packets import Segment, encode_packet
from support.fleet import wait_for_generation
from support.foreign_programs import TCX_DROP, attach_tcx_program
from support.kernel_host import (GATEWAY_IPV4, INTERFACE, SERVICE_IPV4, SERVICE_PORT, SERVICES, Application,
                                 KernelHost)
from support.known_issues import BrokenPromiseError, check_promise
from support.processes import run_syntick
from support.routed_host import SERVICE_ADDRESSES, STATEFUL_FIREWALL, get_network_statistics, load_ruleset
from support.scripted_tcp import Connector, PortDemultiplexer, get_option, get_payload
from support.waiting import TIMEOUT_S, wait_until
from test_kernel_cookie_validity import REQUEST, is_request_served, wait_for_lease_renewal
from test_kernel_key_changes import STRICT_TRACKING, create_next_keyring, install_keyring

pytestmark = [pytest.mark.root, pytest.mark.slow]

# Twice the time for which a completion waits for its key.
HANG_TIMEOUT_S = 10
SO_SNDBUFFORCE = 32
SO_RCVBUFFORCE = 33
FIN_AND_ACK = 0x11
# if (skb->tc_index == kStageBase + Stage::kConfirm) return TCX_DROP
DROP_CONFIRMING_COPIES = [(0x61, 0x12, 44, 0), (0x55, 0x02, 2, 0xf903),
                          (0xb7, 0x00, 0, TCX_DROP), (0x95, 0x00, 0, 0)]


def create_connector(link, service=SERVICE_IPV4):
    link = PortDemultiplexer(link)
    return Connector(link, link, service)


def check_served_or_reset(link, port, retransmissions=()):
    deadline_s = time.monotonic() + HANG_TIMEOUT_S
    while True:
        link.send_packets(*retransmissions)
        replies = iter(lambda: link.receive_packet(port, 0.5), None)
        if any(get_payload(reply) or reply["TCP"].flags.R for reply in replies):
            return
        check_promise(time.monotonic() < deadline_s, f"the client on {port=} was neither served nor reset")


@pytest.mark.parametrize("can_receive", [False, True])
def test_request_is_served_again_if_its_first_server_cannot_transmit(
        host, nodes, keyring_path, connect_tunnel, can_receive):
    """The client gets no reply from the first server, and its retransmission reaches the second."""
    host.start_application()
    host.start_server()
    connection = create_connector(connect_tunnel(nodes.start_filter())).request_cookie()
    if can_receive:
        assert is_request_served(host.open_link(), connection.make_segment(REQUEST))
    other_host = host.enter_context(KernelHost(nodes, keyring_path))
    other_host.start_application()
    other_host.start_server()
    served_count = can_receive + is_request_served(other_host.open_link(), connection.make_segment(REQUEST))
    assert served_count == 1 + can_receive, "no server can tell that another one has the request"


@pytest.mark.parametrize("has_ack_flood, has_slot_change", [(False, False), (True, False), (True, True)])
def test_client_with_a_revoked_cookie_is_reset_in_an_ack_flood(host, keyring_path, has_ack_flood,
                                                               has_slot_change):
    host.start_application("greeting")
    node, link = host.start_server(), host.open_link()
    connector = create_connector(link)
    forged_ack, *completions = [connector.request_cookie().make_segment() for _ in range(100)]
    flags = ["--validity-s=20", "--max-clock-skew-s=1"] if has_slot_change else []
    install_keyring(create_next_keyring(keyring_path, *flags), keyring_path)
    wait_for_generation(node, 2)
    wait_for_lease_renewal()
    if has_slot_change:
        time.sleep(12)  # the length of a slot
    if has_ack_flood:
        link.socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 25)  # the forged ACKs get resets too
        for port in range(30_000, 46_000):  # twice the burst of the search budget
            forged_ack["TCP"].sport = port
            link.send_packets(forged_ack)
    link.send_packets(*completions)
    for completion in completions:
        check_served_or_reset(connector.server_link, completion.sport)


def check_completion_before_its_key(host, nodes, keyring_path, has_health_checks, has_filter_client=False,
                                    forged_ack_count=0, is_restarted=False):
    def send_health_check():
        if has_health_checks:
            connector.request_cookie()
        time.sleep(0.1)

    def poll_decision():
        send_health_check()
        decisions = node.get_counters()["admission_decisions"]
        return decisions["awaiting_key"] or decisions["dead_session"]

    next_path = create_next_keyring(keyring_path)
    host.start_application()
    issuer_path = shutil.copy(keyring_path, keyring_path.with_name("issuer.toml"))
    issuer, connector = host.start_server(keyring=issuer_path), create_connector(host.open_link())
    old_completions = [connector.request_cookie(port=port).make_segment() for port in range(10_001, 10_051)]
    install_keyring(next_path, issuer_path)
    wait_for_generation(issuer, 2)
    completion = connector.request_cookie(port=10_000).make_segment()
    host = host.enter_context(KernelHost(nodes, keyring_path))
    load_ruleset(host.server, STATEFUL_FIREWALL)
    host.server.set_sysctl(*STRICT_TRACKING)
    host.start_application("greeting")
    node, link = host.start_server(), host.open_link()
    # During a slow restart, retransmitted greetings would fill the default buffer and displace a SYN-ACK.
    link.socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 22)
    connector = create_connector(link)
    if has_filter_client:
        connector.server_link.send_packets(*old_completions)
    if is_restarted:
        node.stop(signal.SIGKILL)
        node = host.start_server()
    for _ in range(20):
        send_health_check()
    forged_acks = [completion.copy() for _ in range(forged_ack_count)]
    for port, forged_ack in enumerate(forged_acks, 30_000):
        forged_ack["TCP"].sport = port
    connector.server_link.send_packets(*forged_acks, completion)
    wait_until(poll_decision, "a decision on the completion")
    install_keyring(next_path, keyring_path)
    wait_for_generation(node, 2)
    check_served_or_reset(connector.server_link, completion.sport)


@pytest.mark.parametrize("has_health_checks", [False, True])
def test_completion_before_its_key_is_answered_unless_the_server_has_its_own_handshakes(
        host, nodes, keyring_path, has_health_checks):
    """Then it counts as a lost session, whose segments a stateful firewall drops."""
    expected_silence = pytest.raises(BrokenPromiseError, match="neither served nor reset")
    with expected_silence if has_health_checks else contextlib.nullcontext():
        check_completion_before_its_key(host, nodes, keyring_path, has_health_checks)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_health_checks_behind_a_filter_do_not_end_the_wait_for_a_key(host, nodes, keyring_path, is_restarted):
    check_completion_before_its_key(host, nodes, keyring_path, has_health_checks=True, has_filter_client=True,
                                    is_restarted=is_restarted)


def test_client_with_an_expired_cookie_is_reset_without_a_search_budget(host, keyring_path):
    run_syntick("keys", "init", "--keyring", path := keyring_path.with_name("short.toml"), "--window", 65535,
                "--validity-s", 2, "--max-clock-skew-s", 1)
    application = host.start_application("greeting")
    node, link = host.start_server(keyring=path), host.open_link()
    connector = create_connector(link)
    completions = [connector.request_cookie().make_segment() for _ in range(10)]
    forged_ack, frames = completions[0].copy(), []
    for port in range(30_000, 36_000):  # twice the burst of the search budget
        forged_ack["TCP"].sport = port
        frames.append(link.make_frame(forged_ack))
    frames += map(link.make_frame, completions)
    time.sleep(10)  # three slots and a lease renewal
    link.socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 25)  # the forged ACKs get resets too
    for frame in frames:
        link.socket.send(frame)
    for completion in completions:
        check_served_or_reset(connector.server_link, completion.sport)
    assert node.get_counters()["admission_decisions"]["search_budget_exhausted"] and not application.peers


def test_completion_before_its_key_is_answered_without_a_search_budget(host, nodes, keyring_path):
    run_syntick("keys", "init", "--keyring", path := keyring_path.with_name("wide.toml"), "--window", 65535)
    check_completion_before_its_key(host, nodes, path, has_health_checks=False, forged_ack_count=4000)


@pytest.mark.parametrize("is_in_window, is_abandoned", [(False, False), (True, False), (True, True)])
def test_cookie_near_the_end_of_a_time_wait_stream_is_answered(host, is_in_window, is_abandoned):
    def get_distance(pair):
        return pair[1].syn_ack.seq - pair[0].syn_ack.seq

    def request_cookie(sequence):
        syn = connector.make_syn(port=10_000)
        syn["TCP"].seq = sequence
        return connector.request_cookie(syn)

    listener = host.create_listener(options=[(socket.SOL_SOCKET, SO_SNDBUFFORCE, 1 << 22)])
    listener.settimeout(TIMEOUT_S)
    host.start_server()
    connector = create_connector(host.open_link())
    # The nearest two of 600 cookies for one tuple are tens of kilobytes apart.
    connections = sorted(map(request_cookie, range(0, 60_000_000, 100_000)),
                         key=lambda connection: connection.syn_ack.seq)
    old, new = min(((old, new) for old, new in itertools.pairwise(connections)
                    if old.syn_ack.ack < new.syn_ack.ack and get_distance((old, new)) > 10), key=get_distance)
    old.send_segment()
    server_socket = host.enter_context(listener.accept()[0])
    stream = bytes(get_distance((old, new)) + 100 if is_in_window else 1)
    server_socket.sendall(stream)
    if is_abandoned:
        old.expect_stream(stream)
        old.receive_until_silence()
    else:
        server_socket.close()
        old.receive_until(lambda: old.has_received_fin)
        old.close()
        old.receive_until(lambda: old.received_packets[-1].ack == old.syn_ack.ack + 1)
    Application(listener, "echo")
    # Both connections are one client's, so its clock has not gone back.
    request = new.make_segment(REQUEST)
    timestamp = get_option(old.make_segment(), "Timestamp")[0]
    request["TCP"].options = [("NOP", None), ("NOP", None), ("Timestamp", (timestamp, new.timestamp_echo))]
    check_served_or_reset(new.link, new.port, [request])


@pytest.mark.parametrize("has_collisions", [False, True])
def test_lost_connection_is_reset_at_its_third_transmission_unless_evicted(host, has_collisions):
    """Among 16,000 segments, about 15 pairs share an entry of the history, as each does in an ACK flood."""
    def count_resets():
        return get_network_statistics(host.server)["TcpOutRsts"]

    host.start_application()
    host.start_server().stop(signal.SIGKILL)
    link, old_count = host.open_link(), count_resets()
    addresses = [ipaddress.ip_address(address) for address in (GATEWAY_IPV4, SERVICE_ADDRESSES[0])]
    frames = [link.make_frame(encode_packet(Segment(*addresses, port, SERVICE_PORT, 1, flags=FIN_AND_ACK)))
              for port in range(20_000, 36_000 if has_collisions else 20_001)]
    for _ in range(3):
        for frame in frames:
            link.socket.send(frame)
        time.sleep(0.5)
    reset_count = count_resets() - old_count
    assert reset_count >= 0.99 * len(frames)


def test_connection_that_outruns_its_confirming_copy_is_accepted_once(host):
    application = host.start_application()
    host.start_server().stop(signal.SIGKILL)  # the process would move its program ahead
    attach_tcx_program(host.server, INTERFACE, DROP_CONFIRMING_COPIES, is_first=True)
    connection = create_connector(host.open_link()).request_cookie()
    connection.send_segment()
    request = connection.send_segment(REQUEST)
    connection.expect_stream(REQUEST)
    connection.send_segment(flags="R")
    wait_until(lambda: not host.get_socket_details("connected"), "the end of the connection")
    connection.receive_until_silence()
    connection.link.send_packets(request)
    connection.expect_reset(request)
    assert len(application.peers) == 1


@pytest.mark.parametrize("service", SERVICES)
def test_request_that_was_reset_for_a_late_key_is_served_at_most_once(host, nodes, keyring_path,
                                                                      connect_tunnel, service):
    """The RST may have been lost, and the request then equals its retransmission."""
    next_path = create_next_keyring(keyring_path)
    application = host.start_application()
    node, link = host.start_server(), host.open_link()
    issuer = create_connector(connect_tunnel(nodes.start_filter(keyring=next_path)), service)
    request = issuer.request_cookie().make_segment(REQUEST)
    assert link.exchange_packet(request)["TCP"].flags.R
    install_keyring(next_path, keyring_path)
    wait_for_generation(node, 2)
    wait_for_lease_renewal()
    assert is_request_served(link, request)
    host.server.run_command("ss", "--kill", "--tcp", f"dport = :{request.sport}")
    assert not is_request_served(host.open_link(), request)
    assert len(application.peers) == 1


@pytest.mark.parametrize("service", SERVICES)
@pytest.mark.parametrize("dropped_segment", [None, "later_segment", "ack", "request"])
def test_request_that_a_stateful_firewall_dropped_is_served_after_its_key(
        host, nodes, keyring_path, connect_tunnel, dropped_segment, service):
    next_path = create_next_keyring(keyring_path)
    load_ruleset(host.server, STATEFUL_FIREWALL)
    host.server.set_sysctl(*STRICT_TRACKING)
    host.start_application()
    node, link = host.start_server(), host.open_link()
    issuer = create_connector(connect_tunnel(nodes.start_filter(keyring=next_path)), service)
    connection = issuer.request_cookie()
    if dropped_segment:
        offset = len(REQUEST) if dropped_segment == "later_segment" else 0
        link.send_packets(connection.make_segment(b"" if dropped_segment == "ack" else REQUEST, offset))
        wait_until(lambda: node.get_counters()["admission_decisions"]["dead_session"], "a dead_session count")
    install_keyring(next_path, keyring_path)
    wait_for_generation(node, 2)
    wait_for_lease_renewal()
    assert link.receive_packet(0.1) is None
    check_promise(is_request_served(link, connection.make_segment(REQUEST)), "the client was reset")


def hold_request(host, nodes, connect_tunnel):
    """Return the stalled listener, the server, its link and the request."""
    listener = host.create_listener(backlog=0)
    node, link = host.start_server(), PortDemultiplexer(host.open_link())
    connection = create_connector(connect_tunnel(nodes.start_filter())).request_cookie()
    host.enter_context(host.connect())
    wait_until(host.get_socket_details, "a full accept queue")
    link.send_packets(request := connection.make_segment(REQUEST))
    wait_until(lambda: node.get_counters()["admission_decisions"]["server_full"], "the hold")
    return listener, node, link, request


def test_held_request_opens_at_the_deadline_and_is_served_at_its_retransmission(host, nodes, connect_tunnel):
    """A Linux client whose retransmission at 54 s met a full accept queue sends the next one at 107 s."""
    listener, _, link, request = hold_request(host, nodes, connect_tunnel)
    application = Application(listener, "echo")
    wait_until(lambda: (request.src, request.sport) in application.peers, "the connection", 60 + TIMEOUT_S)
    assert link.receive_packet(request.sport, 0.1) is None
    link.send_packets(request)
    replies = iter(lambda: link.receive_packet(request.sport), None)
    assert next(filter(None, map(get_payload, replies))) == REQUEST


def test_held_request_is_reset_at_the_deadline_within_two_seconds_of_a_stall(host, nodes, connect_tunnel):
    """A retransmission meets the full accept queue just before the deadline, and the stall then ends."""
    def count_decisions():
        decisions = node.get_counters()["admission_decisions"]
        return decisions["server_full"] + decisions["refused"] + decisions["replay"]

    listener, node, link, request = hold_request(host, nodes, connect_tunnel)
    time.sleep(59)
    old_count = count_decisions()
    link.send_packets(request)
    wait_until(lambda: count_decisions() > old_count, "a decision on the retransmission")
    Application(listener, "echo")
    assert link.receive_packet(request.sport)["TCP"].flags == "R"
