"""TCP segments and their encoding as IP packets, with the header fields and option order of a SYN-ACK."""

import struct
from dataclasses import dataclass
from ipaddress import IPv4Address, IPv6Address

FIN, SYN, RST, PSH, ACK, URG, ECE, CWR = (1 << bit for bit in range(8))
PROTOCOL_TCP = 6
TTL = 64
DONT_FRAGMENT = 0x4000
NOP = b"\x01"


@dataclass(frozen=True)
class Segment:
    source_address: IPv4Address | IPv6Address
    destination_address: IPv4Address | IPv6Address
    source_port: int
    destination_port: int
    sequence_number: int
    acknowledgement_number: int = 0
    flags: int = SYN
    window: int = 64240
    mss: int | None = None
    window_scale: int | None = None
    has_sack: bool = False
    timestamps: tuple[int, int] | None = None  # TSval, TSecr
    payload: bytes = b""

    @property
    def is_ipv4(self):
        return self.source_address.version == 4


def compute_checksum(data):
    total = sum(word for (word,) in struct.iter_unpack("!H", data + bytes(len(data) % 2)))
    while total > 0xFFFF:
        total = (total & 0xFFFF) + (total >> 16)
    return struct.pack("!H", total ^ 0xFFFF)


def encode_options(segment):
    options = b""
    if segment.mss is not None:
        options += struct.pack("!BBH", 2, 4, segment.mss)
    if segment.window_scale is not None:
        options += NOP + struct.pack("!BBB", 3, 3, segment.window_scale)
    tail = b"\x04\x02" if segment.has_sack else b""
    if segment.timestamps is not None:
        tail += struct.pack("!BBII", 8, 10, *segment.timestamps)
    return options + NOP * (-len(tail) % 4) + tail


def encode_packet(segment):
    options = encode_options(segment)
    tcp = bytearray(struct.pack(
        "!HHIIBBHHH", segment.source_port, segment.destination_port, segment.sequence_number,
        segment.acknowledgement_number, (5 + len(options) // 4) << 4, segment.flags, segment.window, 0, 0))
    tcp += options + segment.payload
    addresses = segment.source_address.packed + segment.destination_address.packed
    # The pseudo-headers of both families have the same sum apart from their addresses.
    tcp[16:18] = compute_checksum(addresses + struct.pack("!HH", PROTOCOL_TCP, len(tcp)) + tcp)
    if not segment.is_ipv4:
        return struct.pack("!IHBB", 6 << 28, len(tcp), PROTOCOL_TCP, TTL) + addresses + tcp
    header = struct.pack("!BBHHHBB", 0x45, 0, 20 + len(tcp), 0, DONT_FRAGMENT, TTL, PROTOCOL_TCP)
    return header + compute_checksum(header + addresses) + addresses + tcp
