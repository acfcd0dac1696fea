"""A service whose application cannot keep up with completed handshakes.

A real congestion needs thousands of connections per second, so the tests write the state that those leave.
"""

import contextlib
import ctypes
import itertools
import os
import struct
import time

import pytest
from scapy.layers.inet import TCP

from support.foreign_programs import libbpf, open_map
from support.kernel_host import SERVICE_IPV4, SERVICE_PORT
from support.tunnel import make_reply, make_syn
from support.waiting import TIMEOUT_S, wait_until

pytestmark = pytest.mark.root

BACKLOG = 8  # so that each limit of congestion.hpp is a number of connections, which may be exceeded by one
FIRST_PORT = 3000
END_TIME, HANDSHAKE_COUNT = 0, 2  # words of a Congestion
MIN_REPEAT_AGE_S = 0.37


@contextlib.contextmanager
def edit_congestion(node):
    """The words of the first service's Congestion."""
    descriptor = open_map(node.process.pid, b"congestions")
    key, words = struct.pack("I", 0), (ctypes.c_uint64 * 8)()
    assert libbpf.bpf_map_lookup_elem(descriptor, key, words) == 0
    old_words = list(words)
    yield words
    if list(words) != old_words:
        assert libbpf.bpf_map_update_elem(descriptor, key, words, ctypes.c_uint64(0)) == 0
    os.close(descriptor)


class Service:
    """A listener that accepts only on request, with scripted clients."""

    def __init__(self, host, uses_xdp=False):
        host.mode = "auto"
        if uses_xdp:
            host.enable_xdp()
        self.host = host
        self.listener = host.create_listener(backlog=BACKLOG)
        self.listener.settimeout(TIMEOUT_S)
        self.node = host.start_server(services=[SERVICE_IPV4])
        self.link = host.open_link()
        self._ports = itertools.count(FIRST_PORT)

    def make_syn(self):
        return make_syn(SERVICE_IPV4, source_port=next(self._ports))

    def start_congestion(self, cookie_count):
        """Return the SYN-ACKs of `cookie_count` clients."""
        with edit_congestion(self.node) as words:
            words[END_TIME] = 2**63
        syn_acks = [self.link.exchange_packet(self.make_syn()) for _ in range(cookie_count)]
        assert self.node.get_counters()["packets"]["syn_answered"] == cookie_count
        return syn_acks

    def get_queue_length(self):
        return int(self.host.server.run_command("ss", "-ltnH", f"sport = :{SERVICE_PORT}").split()[1])

    def open_connection(self, syn_ack, payload=b""):
        expected_length = self.get_queue_length() + 1
        self.link.send_packets(make_reply(syn_ack, payload))
        wait_until(lambda: self.get_queue_length() == expected_length, "the connection opens")

    def send_refused_packet(self, packet, counter, label):
        count = self.node.get_counters()[counter][label]
        self.link.send_packets(packet)
        wait_until(lambda: self.node.get_counters()[counter][label] > count, label)

    def send_refused_syn(self, syn):
        self.send_refused_packet(syn, "steering", "syn_accept_queue_full")

    def send_refused_completion(self, syn_ack):
        self.send_refused_packet(make_reply(syn_ack), "admission_decisions", "server_full")

    def is_answered(self, syn):
        self.link.send_packets(syn)
        replies = iter(lambda: self.link.receive_packet(0.05), None)
        return any(reply[TCP].flags == "SA" and reply[TCP].dport == syn[TCP].sport for reply in replies)

    def accept_clients(self, count):
        """Return their indexes, in the order of make_syn()."""
        connections = [self.host.enter_context(self.listener.accept()[0]) for _ in range(count)]
        return [connection.getpeername()[1] - FIRST_PORT for connection in connections]


@pytest.mark.parametrize("uses_xdp", [False, True])
def test_congested_service_holds_idle_clients_and_keeps_room_for_data(host, uses_xdp):
    service = Service(host, uses_xdp)
    syn_acks = service.start_congestion(11)
    for syn_ack in syn_acks[:8]:
        service.open_connection(syn_ack)
    for syn_ack in syn_acks[8:10]:
        service.send_refused_completion(syn_ack)
    service.open_connection(syn_acks[10], b"request")
    clients = service.accept_clients(2)
    # While the queue refuses even repeated SYNs, so that those cannot starve a held completion.
    wait_until(lambda: service.get_queue_length() == 8, "a held completion opens")
    clients += service.accept_clients(9)
    assert clients[:9] == [*range(8), 10]
    assert sorted(clients[9:]) == [8, 9]


@pytest.mark.parametrize("uses_xdp", [False, True])
def test_congested_service_refuses_first_syns_then_repeated_ones_and_then_completions(host, uses_xdp):
    service = Service(host, uses_xdp)
    syn_acks = service.start_congestion(8)
    for syn_ack in syn_acks[:3]:
        service.open_connection(syn_ack)
    syn, start_s = service.make_syn(), time.monotonic()
    service.send_refused_syn(syn)
    for syn_ack in syn_acks[3:6]:
        service.open_connection(syn_ack)
    wait_until(lambda: service.is_answered(syn), "the repeated SYN is answered")
    assert time.monotonic() - start_s > MIN_REPEAT_AGE_S
    service.send_refused_syn(service.make_syn())
    service.open_connection(syn_acks[6])
    service.send_refused_syn(syn)
    service.open_connection(syn_acks[7])


def test_idle_timeout_notice_to_one_bot_changes_no_decision(host):
    def is_first_syn_refused():
        def get_decision_counts():
            counters = service.node.get_counters()
            return counters["packets"]["syn_answered"], counters["steering"]["syn_accept_queue_full"]

        old_counts = get_decision_counts()
        service.link.send_packets(service.make_syn())
        wait_until(lambda: get_decision_counts() != old_counts, "the server decides")
        return get_decision_counts()[0] == old_counts[0]

    service = Service(host)
    syn_acks = service.start_congestion(4)
    service.open_connection(syn_acks[0])
    connection = host.enter_context(service.listener.accept()[0])
    for syn_ack in syn_acks[1:]:
        service.open_connection(syn_ack)
    was_refused = is_first_syn_refused()
    connection.sendall(b"HTTP/1.1 408 Request Timeout")
    notice = next(packet for packet in iter(service.link.receive_packet, None) if packet[TCP].flags == "PA")
    service.link.send_packets(make_reply(notice))
    assert is_first_syn_refused() == was_refused


@pytest.mark.parametrize("is_congested", [False, pytest.param(True, marks=pytest.mark.xfail(
    strict=True, reason="G15: a congested service refuses SYNs that stock Linux answers"))])
def test_player_is_answered_while_the_queue_has_room(host, is_congested):
    service = Service(host)
    if is_congested:
        service.start_congestion(0)
    for syn_ack in [service.link.exchange_packet(service.make_syn()) for _ in range(BACKLOG - 1)]:
        service.open_connection(syn_ack)
    syn = service.make_syn()
    wait_until(lambda: service.is_answered(syn), "a SYN is answered", 2 if is_congested else TIMEOUT_S)


def test_full_queue_is_a_congestion_only_while_many_connections_open(host):
    def is_congested(added_handshake_count):
        with edit_congestion(service.node) as words:
            if words[END_TIME] != 0:
                return True
            words[HANDSHAKE_COUNT] = (words[HANDSHAKE_COUNT] - added_handshake_count) % 2**64
        service.link.send_packets(service.make_syn())
        return False

    service = Service(host)
    for _ in range(BACKLOG + 1):
        service.open_connection(service.link.exchange_packet(service.make_syn()))
    for _ in range(10):
        assert not is_congested(0)
        time.sleep(0.06)
    wait_until(lambda: is_congested(10_000), "the congestion starts")
