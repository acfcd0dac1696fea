"""The server's first timestamp and RTT sample, after cookies that differ from its own view of the client."""

import socket
import struct
import time

import pytest
from scapy.layers.inet import TCP

from support.kernel_host import SERVICE_IPV4
from support.tunnel import make_reply, make_syn

pytestmark = [pytest.mark.root, pytest.mark.slow]

MAX_TIMESTAMP_GAP_MS = 2048
SERVER_RTT_S = 0.3


def get_timestamp(packet):
    return dict(packet[TCP].options)["Timestamp"][0]


def test_timestamps_start_after_both_replies_to_a_syn_that_is_repeated_without_ecn(host):
    listener = host.create_listener()
    host.start_server()
    link = host.open_link()
    for port in range(40000, 40032):
        first_syn, second_syn = (make_syn(SERVICE_IPV4, source_port=port) for _ in range(2))
        first_syn[TCP].flags = "SEC"
        syn_acks = [link.exchange_packet(syn) for syn in (first_syn, second_syn)]
        link.send_packets(make_reply(syn_acks[0]))
        with listener.accept()[0] as connection:
            connection.send(b"x")
            greeting = link.receive_packet()
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        link.receive_packet()  # the reset
        for syn_ack in syn_acks:
            assert (get_timestamp(greeting) + MAX_TIMESTAMP_GAP_MS - get_timestamp(syn_ack)) % 2**32 < 2**31


def test_minimum_rtt_behind_a_nearer_filter_is_the_first_estimate(host, nodes, connect_tunnel):
    """A limit: the server has no sample of its own before it opens the connection."""
    listener = host.create_listener()
    host.start_server()
    link = host.open_link()
    syn_ack = connect_tunnel(nodes.start_filter()).exchange_packet(make_syn(SERVICE_IPV4))
    link.send_packets(make_reply(syn_ack))
    with listener.accept()[0] as connection:
        connection.send(b"x")
        greeting = link.receive_packet()
        time.sleep(SERVER_RTT_S)
        link.send_packets(make_reply(greeting, b"y"))
        connection.recv(1)
        min_rtt_us, = struct.unpack("148xI", connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 152))
    assert 0.1 <= min_rtt_us / 1e6 < SERVER_RTT_S - 0.07
