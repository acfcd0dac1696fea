"""A client whose SYN is answered both by Linux and by a cookie connects exactly once."""

import collections
import contextlib
import itertools
import os
import signal
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.forged_packets import forge_syns, repeat_packets, send_packets
from support.kernel_host import SERVICES, Application, receive_exactly
from support.linux_clients import FAST_OPEN_CONNECT, FIRST_CLIENT_PORT, SAVE_SYN, run_clients
from support.packet_relay import DROP
from support.routed_host import STATEFUL_FIREWALL, get_network_statistics, load_ruleset
from support.scripted_tcp import Connector, PortDemultiplexer, subtract_sequences
from support.waiting import TIMEOUT_S, wait_until

pytestmark = pytest.mark.root

# The clients' timers back off while the test holds their packets.
CLIENT_TIMEOUT_S = 8 * TIMEOUT_S
# A handshake with Linux's number needs its half-open socket. With the default of 5, a hold of over 31 s, as
# in a busy guest, outlasts the last SYN-ACK, and stock Linux resets the client too.
SYN_ACK_RETRY_COUNT = 8
LATER_PACKETS = ("other_syn_ack", "ack", "data", "syn")
# Which SYN-ACK arrives first, and the order of those later packets that are not lost.
DELIVERY_ORDERS = [(index, order) for index in (0, 1) for count in range(len(LATER_PACKETS) + 1)
                   for order in itertools.permutations(LATER_PACKETS, count)]


class PacketGate:
    """Keeps each test client's first SYN, ACK and data, and its SYN-ACKs, until the client is released."""

    def __init__(self, relay, ports):
        self.held_ports = set(ports)
        self.segments = {}  # by port and kind
        self.syn_acks = collections.defaultdict(list)
        self._relay = relay
        relay.rule = self._hold_segment

    def deliver_segment(self, port, kind):
        self._relay.deliver_segment(wait_until(lambda: self.segments.get((port, kind)), f"the {kind}"))

    def collect_syn_acks(self, old_syn_acks=None):
        """Deliver each client's SYN. Return a SYN-ACK by port, if possible not one of `old_syn_acks`."""
        wait_until(lambda: all((port, "syn") in self.segments for port in self.held_ports), "the SYNs")
        self.syn_acks = collections.defaultdict(list)
        for port in self.held_ports:
            self.deliver_segment(port, "syn")
        wait_until(lambda: self.syn_acks.keys() == self.held_ports, "the SYN-ACKs")
        if old_syn_acks is None:
            return {port: syn_acks[0] for port, syn_acks in self.syn_acks.items()}
        time.sleep(0.1)  # Linux's retransmission may have preceded the answer
        return {port: max(syn_acks, key=lambda syn_ack: syn_ack.sequence != old_syn_acks[port].sequence)
                for port, syn_acks in self.syn_acks.items()}

    def _hold_segment(self, segment):
        if segment.client_port not in self.held_ports:
            return 0
        if segment.is_to_server:
            kind = "syn" if segment.is_syn else "data" if segment.payload_size else "ack"
            self.segments.setdefault((segment.client_port, kind), segment)
        elif segment.is_syn:
            self.syn_acks[segment.client_port].append(segment)
        else:
            return 0
        return DROP


def wait_for_issuer(testbed, is_cookie):
    wait_until(lambda: all(testbed.request_echo(service) == is_cookie for service in SERVICES),
               f"SYN-ACKs with {is_cookie=}")


def change_nothing(_):
    """Like the other changes, a generator that stops before the first answer and before the second."""
    yield
    yield


def insert_filter(testbed):
    testbed.start_filter()
    yield
    testbed.insert_filter()
    yield


def remove_filter(testbed):
    testbed.start_filter()
    testbed.insert_filter()
    yield
    testbed.remove_filter()
    yield


def start_flood(testbed):
    syns = forge_syns(2048)
    yield
    send_packets(testbed, syns[:1024])
    with repeat_packets(testbed, syns[1024:], 1 / 2000):
        wait_for_issuer(testbed, is_cookie=True)
        yield


def end_flood(testbed):
    with testbed.run_flood():
        wait_for_issuer(testbed, is_cookie=True)
        yield
    testbed.server.set_sysctl("net.ipv4.tcp_synack_retries", 0)  # the flood's sockets expire within seconds
    wait_until(lambda: not testbed.get_socket_details("syn-recv"), "the half-open queue to empty")
    wait_for_issuer(testbed, is_cookie=False)
    testbed.server.set_sysctl("net.ipv4.tcp_synack_retries", SYN_ACK_RETRY_COUNT)
    yield


def start_cookies_always(testbed):
    yield
    testbed.node.stop()
    testbed.start_syntick("--syn-cookies", "always")
    yield


def make_request(port):
    return f"request {port}".encode()


def get_delivery_order(port):
    return DELIVERY_ORDERS[(port - FIRST_CLIENT_PORT) // len(SERVICES)]


def deliver_in_each_order(relay, gate, syn_acks):
    for port in gate.held_ports:
        first_index, _ = get_delivery_order(port)
        relay.deliver_segment(syn_acks[first_index][port])
    for port in sorted(gate.held_ports):
        first_index, order = get_delivery_order(port)
        for kind in order:
            if kind == "other_syn_ack":
                relay.deliver_segment(syn_acks[1 - first_index][port])
            else:
                gate.deliver_segment(port, kind)
        gate.held_ports.remove(port)


def exchange_request(client, port):
    client.sendall(make_request(port))
    assert receive_exactly(client, len(make_request(port))) == make_request(port)
    client.shutdown(socket.SHUT_WR)
    assert client.recv(1) == b"", "the request was delivered twice"


@pytest.mark.parametrize("ruleset", ["", STATEFUL_FIREWALL], ids=["no_firewall", "stateful_firewall"])
@pytest.mark.parametrize("mode, change_issuer, has_two_numbers", [
    *(pytest.param("auto", change, True, marks=pytest.mark.guest) for change in (insert_filter, start_flood)),
    pytest.param("auto", insert_filter, False, marks=pytest.mark.guest),
    *(pytest.param(*case, marks=pytest.mark.slow) for case in [
        ("stock", change_nothing, False), ("auto", remove_filter, True), ("auto", remove_filter, False),
        ("auto", start_flood, False), ("auto", end_flood, True), ("auto", start_cookies_always, True),
        ("always", insert_filter, False), ("always", remove_filter, False)])])
def test_client_connects_once_for_every_order_and_loss(create_testbed, change_issuer, has_two_numbers,
                                                       ruleset):
    def run_case(service, port):
        try:
            exchange_request(testbed.connect(service, port, CLIENT_TIMEOUT_S), port)
        except OSError as error:
            failures.append((service, get_delivery_order(port), error))

    testbed = create_testbed(round_trip_s=0)
    load_ruleset(testbed.server, ruleset)
    if has_two_numbers:
        testbed.server.set_sysctl("net.ipv4.tcp_synack_retries", SYN_ACK_RETRY_COUNT)
    application = testbed.start_application(options=[SAVE_SYN] * has_two_numbers)
    testbed.start_syntick()
    ports = range(FIRST_CLIENT_PORT, FIRST_CLIENT_PORT + len(SERVICES) * len(DELIVERY_ORDERS))
    gate, failures = PacketGate(testbed.relay, ports), []
    with contextlib.closing(change_issuer(testbed)) as stages, ThreadPoolExecutor() as executor:
        next(stages)
        start_time = time.monotonic()
        clients = executor.submit(run_clients, run_case, len(DELIVERY_ORDERS))
        try:
            syn_acks = [gate.collect_syn_acks()]
            next(stages)
            syn_acks.append(gate.collect_syn_acks(syn_acks[0]))
            if change_issuer is start_flood:
                assert all(map(testbed.request_echo, SERVICES)), "a new SYN got no cookie during the flood"
            deliver_in_each_order(testbed.relay, gate, syn_acks)
        finally:
            gate.held_ports = set()
        hold_time_s = time.monotonic() - start_time
        clients.result()

    # A client's timeout grows with the hold time. Waiting for Linux's socket to expire would take a minute.
    assert time.monotonic() - start_time < 20 + 10 * hold_time_s, f"{hold_time_s=}, {failures[:8]}"
    assert not failures, f"{len(failures)} of {len(ports)} failed: {failures[:8]}"
    assert sorted(port for _, port in application.peers if port in ports) == list(ports)
    if has_two_numbers and change_issuer in (insert_filter, remove_filter, end_flood):
        # During the flood, a SYN may get the room that an expired one has left.
        changed_count = sum(syn_acks[0][port].sequence != syn_acks[1][port].sequence for port in ports)
        assert changed_count > len(ports) / 2


@pytest.mark.slow
@pytest.mark.parametrize("mode, change_issuer", [
    ("stock", change_nothing), ("auto", insert_filter), ("auto", start_flood),
    ("auto", start_cookies_always)])
def test_fast_open_data_is_delivered_once(create_testbed, change_issuer):
    """Linux accepts the data with the SYN, its SYN-ACK is lost, and the issuer then changes."""
    def run_case(service, port):
        with contextlib.suppress(ConnectionResetError):
            exchange_request(testbed.connect(service, port, CLIENT_TIMEOUT_S, [FAST_OPEN_CONNECT]), port)
            return True

    testbed = create_testbed(round_trip_s=0)
    testbed.server.set_sysctl("net.ipv4.tcp_fastopen", 3)
    testbed.clients.set_sysctl("net.ipv4.tcp_fastopen", 1)
    testbed.listener = testbed.create_listener(options=[(socket.IPPROTO_TCP, socket.TCP_FASTOPEN, 64)])
    application = Application(testbed.listener, "echo")
    testbed.start_syntick()
    for service in SERVICES:  # fetches the Fast Open cookies
        testbed.request_echo(service, options=[FAST_OPEN_CONNECT])
    ports = range(FIRST_CLIENT_PORT, FIRST_CLIENT_PORT + 5 * len(SERVICES))
    gate = PacketGate(testbed.relay, ports)
    with contextlib.closing(change_issuer(testbed)) as stages, ThreadPoolExecutor() as executor:
        next(stages)
        clients = executor.submit(run_clients, run_case, 5)
        try:
            first_syn_acks = gate.collect_syn_acks()
            assert get_network_statistics(testbed.server)["TcpExtTCPFastOpenPassive"] == len(ports)
            next(stages)
            for syn_ack in gate.collect_syn_acks(first_syn_acks).values():
                testbed.relay.deliver_segment(syn_ack)
        finally:
            gate.held_ports = set()
        is_served = clients.result()

    assert sorted(port for _, port in application.peers if port in ports) == list(ports)
    # A filter cannot know that Linux has the data. Its client can then only be reset.
    assert all(is_served) or change_issuer is insert_filter


def delay_resets(namespace):
    """Make each incoming RST spend milliseconds in netfilter, between the tc program and TCP."""
    load_ruleset(namespace, f"""table inet delay {{
        chain inner {{ {"counter; " * 100} }}
        chain middle {{ {"jump inner; " * 100} }}
        chain outer {{ {"jump middle; " * 30} }}
        chain input {{ type filter hook input priority 0; tcp flags & rst == rst jump outer; }}
    }}""")


@pytest.mark.parametrize("listener_options", [[SAVE_SYN], []], ids=["two_numbers", "one_number"])
@pytest.mark.parametrize("service", SERVICES)
def test_completions_on_two_cpus_replace_a_half_open_connection_once(host, nodes, connect_tunnel, service,
                                                                     listener_options):
    """Each removes Linux's socket with an RST. The later RST must not reach the new connection."""
    def send_frame(cpu, frame, delay_s):
        os.sched_setaffinity(0, [cpu])  # a veth receives on the sender's CPU
        barrier.wait()
        time.sleep(delay_s)
        frames.socket.send(frame)

    delay_resets(host.server)
    application = host.start_application(options=listener_options)
    host.mode = "auto"
    node = host.start_server()
    frames = host.open_link()
    link = PortDemultiplexer(frames)
    connector = Connector(PortDemultiplexer(connect_tunnel(nodes.start_filter())), link, service)
    cpus, barrier, connection_count = itertools.cycle(os.sched_getaffinity(0)), threading.Barrier(2), 20
    for _ in range(connection_count):
        syn = connector.make_syn()
        Connector(link, link, service).request_cookie(syn)
        connection = connector.request_cookie(syn)
        segments = [frames.make_frame(connection.make_segment(payload)) for payload in (b"", b"request")]
        with ThreadPoolExecutor() as executor:
            list(executor.map(send_frame, [next(cpus), next(cpus)], segments, [0, 0.0005]))
        connection.expect_echo(b"request")
    assert len(application.peers) == connection_count
    assert node.get_counters()["steering"]["rewrite_paused"] == 0


def delay_syn_acks(namespace):
    """Delay Linux's SYN-ACKs before conntrack, and the reconstructed ones on `lo` four times as long."""
    load_ruleset(namespace, f"""table inet delay {{
        chain inner {{ {"counter; " * 100} }}
        chain middle {{ {"jump inner; " * 100} }}
        chain outer {{ {"jump middle; " * 100} }}
        chain longest {{ {"jump outer; " * 4} }}
        chain output {{ type filter hook output priority raw; tcp flags == syn | ack jump outer; }}
        chain prerouting {{ type filter hook prerouting priority raw; tcp flags == syn | ack jump longest; }}
    }}""")


@pytest.mark.parametrize("service", SERVICES)
def test_late_syn_ack_of_a_replaced_half_open_connection_blocks_no_client(host, nodes, connect_tunnel,
                                                                          service):
    """Linux's SYN-ACK reaches conntrack between the reconstructed SYN and the reconstructed SYN-ACK."""
    def send_frame(cpu, frame, delay_s):
        os.sched_setaffinity(0, [cpu])  # a veth receives on the sender's CPU
        barrier.wait()
        time.sleep(delay_s)
        frames.socket.send(frame)

    load_ruleset(host.server, STATEFUL_FIREWALL)
    application = host.start_application(options=[SAVE_SYN])
    host.mode = "auto"
    host.start_server()
    delay_syn_acks(host.server)
    frames = host.open_link()
    link = PortDemultiplexer(frames)
    connector = Connector(PortDemultiplexer(connect_tunnel(nodes.start_filter())), link, service)
    while True:  # conntrack rejects an acknowledgement only if it is ahead of the SYN-ACK that it knows
        syn = connector.make_syn()
        half_open = Connector(link, link, service).request_cookie(syn)
        connection = connector.request_cookie(syn)
        if subtract_sequences(connection.syn_ack["TCP"].seq, half_open.syn_ack["TCP"].seq) > 0:
            break
    cpus, barrier = itertools.cycle(os.sched_getaffinity(0)), threading.Barrier(2)
    segments = [frames.make_frame(segment) for segment in (syn, connection.make_segment(b"request"))]
    with ThreadPoolExecutor() as executor:
        list(executor.map(send_frame, [next(cpus), next(cpus)], segments, [0, 0.002]))
    connection.expect_echo(b"request")
    assert len(application.peers) == 1


@pytest.mark.parametrize("service", SERVICES)
def test_cookie_replaces_a_half_open_connection_after_a_ruleset_change_without_the_process(
        host, nodes, connect_tunnel, service):
    load_ruleset(host.server, STATEFUL_FIREWALL)
    application = host.start_application(options=[SAVE_SYN])
    host.mode = "auto"
    host.start_server().stop(signal.SIGKILL)
    load_ruleset(host.server, "table inet other { chain unused { }; }")
    link = PortDemultiplexer(host.open_link())
    connector = Connector(PortDemultiplexer(connect_tunnel(nodes.start_filter())), link, service)
    syn = connector.make_syn()
    Connector(link, link, service).request_cookie(syn)
    connection = connector.request_cookie(syn)
    connection.send_segment()
    host.start_server()
    connection.expect_echo(b"request")
    assert len(application.peers) == 1
