"""A plain IP-in-UDP client that checks every packet it receives with scapy."""

import socket

from scapy.layers.inet import IP, TCP
from scapy.layers.inet6 import IPv6

from harness.admin import parse_endpoint
from support.waiting import TIMEOUT_S

CLIENT_IPV4 = "198.18.0.1"
CLIENT_IPV6 = "2001:db8:1::1"
LINUX_SYN_OPTIONS = (("MSS", 1460), ("SAckOK", b""), ("Timestamp", (1000, 0)), ("NOP", None), ("WScale", 7))


def make_ip_header(source, destination):
    return (IPv6 if ":" in source else IP)(src=source, dst=destination)


def make_syn(service, source=None, source_port=40000, sequence=1000, options=LINUX_SYN_OPTIONS):
    """A SYN to `service` ("ADDR:PORT")."""
    address, port = parse_endpoint(service)
    source = source or (CLIENT_IPV6 if ":" in address else CLIENT_IPV4)
    return make_ip_header(source, address) / TCP(sport=source_port, dport=port, flags="S", seq=sequence,
                                                 window=65535, options=list(options))


def make_reply(packet, payload=b"", flags="A"):
    """The client's next segment, which acknowledges all of the server's `packet` and echoes its timestamp."""
    segment = packet[TCP]
    length = len(segment.payload) + bool(segment.flags.S) + bool(segment.flags.F)
    options = []
    if timestamps := dict(segment.options).get("Timestamp"):
        options = [("NOP", None), ("NOP", None), ("Timestamp", ((timestamps[1] + 1) % 2**32, timestamps[0]))]
    reply = make_ip_header(packet.dst, packet.src) / TCP(
        sport=segment.dport, dport=segment.sport, flags=flags, seq=segment.ack,
        ack=(segment.seq + length) % 2**32, window=65535, options=options)
    return reply / payload if payload else reply


def split_datagram(datagram):
    """The bytes of each IP packet in a tunnel datagram."""
    packets = []
    while datagram.strip(b"\0"):
        if datagram[0] >> 4 == 4:
            size = int.from_bytes(datagram[2:4], "big")
        else:
            size = 40 + int.from_bytes(datagram[4:6], "big")
        assert 20 <= size <= len(datagram), f"IP length {size} in {len(datagram)} remaining bytes"
        packets.append(datagram[:size])
        datagram = datagram[size:]
    return packets


def parse_packet(data):
    """Parse an IP packet, and fail if its IPv4 or TCP checksum differs from scapy's."""
    layer = IP if data[0] >> 4 == 4 else IPv6
    packet, rebuilt = layer(data), layer(data)
    checksummed_layers = [checksummed for checksummed in (IP, TCP) if checksummed in packet]
    for checksummed in checksummed_layers:
        del rebuilt[checksummed].chksum
    rebuilt = layer(bytes(rebuilt))
    for checksummed in checksummed_layers:
        # 0 and 0xffff are the same number in ones' complement.
        assert packet[checksummed].chksum % 0xffff == rebuilt[checksummed].chksum % 0xffff, repr(packet)
    return packet


class TunnelClient:
    """Exchanges packets with the tunnel address ("ADDR:PORT") of one node."""

    def __init__(self, tunnel):
        endpoint = parse_endpoint(tunnel)
        family = socket.AF_INET6 if ":" in endpoint[0] else socket.AF_INET
        self.socket = socket.socket(family, socket.SOCK_DGRAM)
        self.socket.connect(endpoint)
        self._pending_packets = []

    def send_packets(self, *packets):
        """Send scapy packets or bytes in one datagram."""
        self.socket.send(b"".join(bytes(packet) for packet in packets))

    def receive_packet(self, timeout_s=TIMEOUT_S):
        """The next packet, or None after `timeout_s`."""
        self.socket.settimeout(timeout_s)
        try:
            while not self._pending_packets:
                self._pending_packets = split_datagram(self.socket.recv(65535))
        except TimeoutError:
            return None
        return parse_packet(self._pending_packets.pop(0))

    def exchange_packet(self, packet):
        self.send_packets(packet)
        reply = self.receive_packet()
        assert reply is not None, f"no reply to {packet!r}"
        return reply
