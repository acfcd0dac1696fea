"""SYNs of every layout, and the tunnel filter's replies as the reference for the other transports."""

import collections

from scapy.layers.inet import IP, TCP
from scapy.layers.inet6 import IPv6, IPv6ExtHdrDestOpt
from scapy.packet import Raw

from support.processes import NodeLauncher
from support.tunnel import make_syn, split_datagram

IPV4_SERVICE, _ = SERVICES = NodeLauncher.SERVICES
TAG_STACKS = [bytes.fromhex(tags) for tags in ("", "81000064", "88a8a00581000fa0", "8100000781000008")]

# What follows the MSS option.
COMMON_LAYOUTS = ["", "010303{scale}01010402", "0402080a{clock}010303{scale}", "010303{scale}0402080a{clock}",
                  "010303{scale}0101080a{clock}04020000"]
RARE_LAYOUTS = ["01010402", "010303{scale}", "0101080a{clock}", "0402010303{scale}0000",
                "04020000010303{scale}", "010303ff010303{scale}01010402",
                "0402080a{clock}010303{scale}1e040101", "0101080a{clock}0101080a{clock}0101080a{clock}"]


def make_segment(service, sequence=1, payload=b"data"):
    segment = make_syn(service, sequence=sequence, options=()) / payload
    segment[TCP].flags = "PA"
    return segment


def draw_options(generator):
    mss = generator.choice([1460, 1440, 1220, 536, generator.randrange(1500), generator.randrange(65536)])
    layout = generator.choice(COMMON_LAYOUTS * 3 + RARE_LAYOUTS).format(
        scale=f"{generator.randrange(17):02x}", clock=generator.randbytes(8).hex())
    options = bytearray.fromhex((f"0204{mss:04x}" if generator.random() < 0.95 else "") + layout)
    if options and generator.random() < 0.2:
        options[generator.randrange(len(options))] = generator.choice([0, 1, 2, 3, 4, 8, 10, 255])
    return bytes(options[:-4] if generator.random() < 0.05 else options)


def draw_syn(generator):
    """A SYN with random options. About one in four also has a defect or a rare feature."""
    syn = make_syn(generator.choice(SERVICES), source_port=generator.randrange(65536),
                   sequence=generator.getrandbits(32), options=())
    is_ipv4 = IP in syn
    options = draw_options(generator)
    syn[TCP].dataofs = 5 + len(options) // 4
    syn[TCP].flags = generator.choice([0x002, 0x002, 0x0c2, 0x1c2, 0x042, 0x00a])
    syn /= Raw(options)
    match generator.randrange(40):
        case 0:
            syn[TCP].chksum = generator.getrandbits(16)
        case 1 if is_ipv4:
            syn.chksum = generator.getrandbits(16)
        case 2:
            syn[TCP].flags |= generator.choice([0x01, 0x04])
        case 3:
            syn[TCP].dport += 1
        case 4:
            syn.src = syn.dst
        case 5 if is_ipv4:
            syn.src = "255.255.255.255"  # within 240.0.0.0/4
        case 6:
            syn /= Raw(generator.randbytes(517))
        case 7 if is_ipv4:
            syn.options = [b"\x01\x01\x01\x00"]
        case 7:
            syn = IPv6(src=syn.src, dst=syn.dst) / IPv6ExtHdrDestOpt() / syn[TCP]
        case 8 if is_ipv4:
            syn.flags = "MF"
        case 9:
            syn[TCP].dataofs = generator.randrange(16)
    return bytes(syn)


def count_packets(node):
    return collections.Counter(node.get_counters()["packets"])


def get_reference_replies(client, packets):
    """What the tunnel filter sends for each of `packets`; None for a drop."""
    marker = bytes(make_segment(IPV4_SERVICE))
    replies = []
    for packet in packets:
        client.send_packets(packet)
        output = []
        for _ in range(2):  # the first marker may share the packet's batch, and overtake its reply
            client.send_packets(marker)
            while marker not in output:
                output += split_datagram(client.socket.recv(65535))
            output.remove(marker)
        replies.append(output[0] if output else None)
    return replies
