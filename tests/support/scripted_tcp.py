"""A TCP client whose every segment is sent by the test, so that it can be lost, reordered or replayed."""

import collections
import itertools
import random
import time

from scapy.layers.inet import TCP

from support.tunnel import LINUX_SYN_OPTIONS, make_ip_header, make_syn
from support.waiting import TIMEOUT_S

WINDOWS_SYN_OPTIONS = (("MSS", 1460), ("NOP", None), ("WScale", 8), ("NOP", None), ("NOP", None),
                       ("SAckOK", b""))
SEGMENT_SIZE = 1200
SILENCE_S = 0.2


def subtract_sequences(left, right):
    """The signed distance from `right` to `left`, modulo 2^32."""
    return (left - right + 2**31) % 2**32 - 2**31


def get_option(packet, name):
    return dict(packet[TCP].options).get(name)


def get_payload(packet):
    return bytes(packet[TCP].payload)


class PortDemultiplexer:
    """Sorts the TCP packets of a link (see TunnelClient) by the client's port."""

    def __init__(self, link):
        self.send_packets = link.send_packets
        self._link = link
        self._queues = collections.defaultdict(collections.deque)

    def receive_packet(self, port, timeout_s=TIMEOUT_S):
        deadline = time.monotonic() + timeout_s
        while not self._queues[port]:
            packet = self._link.receive_packet(max(deadline - time.monotonic(), 0.001))
            if packet is None:
                return None
            if TCP in packet:
                self._queues[packet[TCP].dport].append(packet)
        return self._queues[port].popleft()


class ScriptedConnection:
    """The client side after `syn_ack`. Offsets count from the first byte of each stream."""

    def __init__(self, link, syn_ack):
        self.link = link
        self.syn_ack = syn_ack
        self.port = syn_ack[TCP].dport
        self.window = 65535
        self.sent_size = 0
        self.received_bytes = b""
        self.received_packets = []
        self.has_received_fin = False
        self.timestamp_echo, self._syn_timestamp = get_option(syn_ack, "Timestamp") or (None, None)
        self._ticks = itertools.count(1)

    def make_segment(self, payload=b"", offset=None, flags="A"):
        """By default the segment starts after all sent bytes. It acknowledges all received bytes."""
        server = self.syn_ack[TCP]
        options = []
        if self.timestamp_echo is not None:
            timestamps = ((self._syn_timestamp + next(self._ticks)) % 2**32, self.timestamp_echo)
            options = [("NOP", None), ("NOP", None), ("Timestamp", timestamps)]
        packet = make_ip_header(self.syn_ack.dst, self.syn_ack.src) / TCP(
            sport=self.port, dport=server.sport, flags=flags, window=self.window, options=options,
            seq=(server.ack + (self.sent_size if offset is None else offset)) % 2**32,
            ack=(server.seq + 1 + len(self.received_bytes) + self.has_received_fin) % 2**32)
        return packet / payload if payload else packet

    def send_segment(self, payload=b"", offset=None, flags="A"):
        packet = self.make_segment(payload, offset, flags)
        self.link.send_packets(packet)
        if offset is None:
            self.sent_size += len(payload) + ("F" in flags)
        return packet

    def send_stream(self, data):
        """In one burst: a slow machine may take longer to build the segments than the server's RTO."""
        self.link.send_packets(*(self.make_segment(data[start:start + SEGMENT_SIZE], self.sent_size + start)
                                 for start in range(0, len(data), SEGMENT_SIZE)))
        self.sent_size += len(data)

    def answer_challenge(self, packet):
        """Acknowledge `packet` like Linux if it repeats a byte from just before the server's stream."""
        if len(get_payload(packet)) != 1 or not -2**15 < self.get_server_offset(packet) < 0:
            return
        answer = self.make_segment()
        if get_option(self.syn_ack, "SAckOK") is not None:
            block = (packet[TCP].seq, (packet[TCP].seq + 1) % 2**32)
            answer[TCP].options = [*answer[TCP].options, ("NOP", None), ("NOP", None), ("SAck", block)]
        self.link.send_packets(answer)

    def get_server_offset(self, packet):
        return subtract_sequences(packet[TCP].seq, self.syn_ack[TCP].seq + 1)

    def receive_segment(self, timeout_s=TIMEOUT_S):
        """The next packet for this port, or None. Keeps its in-order bytes, and fails on a reset."""
        packet = self.link.receive_packet(self.port, timeout_s)
        if packet is None:
            return None
        assert not packet[TCP].flags.R, f"unexpected reset: {packet!r}"
        self.received_packets.append(packet)
        self.answer_challenge(packet)
        old_size = len(self.received_bytes) - self.get_server_offset(packet)
        if 0 <= old_size <= len(get_payload(packet)):
            self.received_bytes += get_payload(packet)[old_size:]
            self.has_received_fin |= bool(packet[TCP].flags.F)
        return packet

    def receive_until(self, condition, should_acknowledge=True):
        deadline = time.monotonic() + TIMEOUT_S
        while not condition():
            packet = self.receive_segment(deadline - time.monotonic())
            assert packet is not None, f"timed out with {len(self.received_bytes)} bytes received"
            if should_acknowledge and (get_payload(packet) or packet[TCP].flags.F):
                self.send_segment()

    def receive_until_silence(self):
        """Return the packets that arrive before SILENCE_S passes without one."""
        return list(iter(lambda: self.receive_segment(SILENCE_S), None))

    def expect_stream(self, expected):
        """Receive and acknowledge until the server's whole stream so far equals `expected`."""
        self.receive_until(lambda: len(self.received_bytes) >= len(expected))
        assert self.received_bytes == expected

    def expect_echo(self, data):
        self.send_stream(data)
        self.expect_stream(self.received_bytes + data)

    def expect_reset(self, segment):
        reset = self.link.receive_packet(self.port)
        assert reset is not None, "no reset"
        assert reset[TCP].flags == "R" and reset[TCP].seq == segment[TCP].ack

    def close(self):
        self.send_segment(flags="FA")
        self.receive_until(lambda: self.has_received_fin)


class Connector:
    """Sends SYNs on `issuer_link` and every later segment on `server_link`; both are PortDemultiplexers."""

    def __init__(self, issuer_link, server_link, service):
        self.issuer_link = issuer_link
        self.server_link = server_link
        self.service = service
        self._ports = itertools.count(20000)
        self._random = random.Random(1)

    def make_syn(self, port=None, options=LINUX_SYN_OPTIONS, flags="S"):
        syn = make_syn(self.service, source_port=port or next(self._ports), options=options,
                       sequence=self._random.getrandbits(32))
        syn[TCP].flags = flags
        return syn

    def request_cookie(self, syn=None, **syn_fields):
        """Return a ScriptedConnection that has its SYN-ACK and has sent nothing else."""
        syn = self.make_syn(**syn_fields) if syn is None else syn
        self.issuer_link.send_packets(syn)
        while True:  # skips the last packets of an earlier connection on the port
            reply = self.issuer_link.receive_packet(syn[TCP].sport)
            assert reply is not None, f"no SYN-ACK for {syn!r}"
            if reply[TCP].flags.S:
                assert reply[TCP].ack == (syn[TCP].seq + 1) % 2**32
                return ScriptedConnection(self.server_link, reply)
