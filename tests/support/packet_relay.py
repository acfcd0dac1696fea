"""A point-to-point link without an Ethernet header, on which a test can delay, drop and inject packets."""

import contextlib
import dataclasses
import fcntl
import heapq
import itertools
import os
import select
import struct
import threading
import time

from cookie_reference.packets import ACK, SYN

TUNSETIFF = 0x400454ca
IFF_TUN, IFF_NO_PI = 0x1, 0x1000
TIMESTAMP_OPTION = 8
DROP = None


@dataclasses.dataclass(frozen=True)
class RelayedSegment:
    packet: bytes
    is_to_server: bool
    client_port: int
    sequence: int
    flags: int
    timestamp: int | None
    payload_size: int

    @property
    def is_syn(self):
        """True for a SYN-ACK too."""
        return bool(self.flags & SYN)

    @property
    def is_bare_ack(self):
        return self.flags == ACK and self.payload_size == 0


def find_timestamp(options):
    while len(options) > 1 and options[0] != 0:
        if options[0] == TIMESTAMP_OPTION:
            return int.from_bytes(options[2:6], "big")
        options = options[1 if options[0] == 1 else options[1]:]
    return None


def parse_segment(packet, is_to_server):
    """Return None unless the IP packet holds TCP. Scapy is too slow for a relay."""
    is_ipv4 = packet[0] >> 4 == 4
    if packet[9 if is_ipv4 else 6] != 6:
        return None
    tcp = packet[4 * (packet[0] & 15) if is_ipv4 else 40:]
    source_port, destination_port, sequence, data_offset, flags = struct.unpack_from("!HHI4xBB", tcp)
    header_size = data_offset >> 4 << 2
    return RelayedSegment(packet, is_to_server, source_port if is_to_server else destination_port, sequence,
                          flags, find_timestamp(tcp[20:header_size]), len(tcp) - header_size)


@contextlib.contextmanager
def open_tun_devices(client_side, server_side, interface):
    """Yield the descriptor of a new TUN device named `interface` in each of two namespaces."""
    with contextlib.ExitStack() as stack:
        descriptors = []
        for namespace in (client_side, server_side):
            with namespace.enter():
                descriptors.append(descriptor := os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK))
                stack.callback(os.close, descriptor)
                request = struct.pack("16sH22x", interface.encode(), IFF_TUN | IFF_NO_PI)
                fcntl.ioctl(descriptor, TUNSETIFF, request)
            namespace.run_ip(f"link set {interface} txqueuelen 10000 up")
        yield descriptors


class TunRelay(contextlib.ExitStack):
    """Joins the client's and the server's TUN device, whose `descriptors` must outlast it.

    `rule(segment)` returns DROP or an extra delay in seconds. It runs in the relay's thread.
    """

    def __init__(self, descriptors, round_trip_s):
        super().__init__()
        self.rule = lambda segment: 0
        self._delay_s = round_trip_s / 2
        self._descriptors = descriptors
        self._is_stopping = threading.Event()
        thread = threading.Thread(target=self._relay_packets)
        thread.start()
        self.callback(thread.join)
        self.callback(self._is_stopping.set)

    def deliver_segment(self, segment):
        os.write(self._descriptors[segment.is_to_server], segment.packet)

    def _read_segments(self, descriptor):
        with contextlib.suppress(BlockingIOError):
            for _ in range(256):
                if segment := parse_segment(os.read(descriptor, 1 << 16), descriptor == self._descriptors[0]):
                    yield segment

    def _relay_packets(self):
        poller = select.poll()
        for descriptor in self._descriptors:
            poller.register(descriptor, select.POLLIN)
        pending, arrival_indexes = [], itertools.count()
        while not self._is_stopping.is_set():
            timeout_s = max(pending[0][0] - time.monotonic(), 0) if pending else 0.05
            for descriptor, _ in poller.poll(1000 * timeout_s):
                for segment in self._read_segments(descriptor):
                    if (extra_delay_s := self.rule(segment)) is not DROP:
                        due_time = time.monotonic() + self._delay_s + extra_delay_s
                        heapq.heappush(pending, (due_time, next(arrival_indexes), segment))
            while pending and pending[0][0] <= time.monotonic():
                self.deliver_segment(heapq.heappop(pending)[2])


class PacketRelay(TunRelay):
    """Joins a TUN device named `interface` in each of two namespaces."""

    def __init__(self, client_side, server_side, interface, round_trip_s=0):
        self._devices = contextlib.ExitStack()
        super().__init__(self._devices.enter_context(open_tun_devices(client_side, server_side, interface)),
                         round_trip_s)

    def __exit__(self, *exception):
        with self._devices:
            return super().__exit__(*exception)


def drop_first_match(predicate):
    """Return a rule that drops each client's first segment that satisfies `predicate`.

    The rule's `dropped_ports` are the clients that have lost one.
    """
    def rule(segment):
        if segment.client_port in rule.dropped_ports or not predicate(segment):
            return 0
        rule.dropped_ports.add(segment.client_port)
        return DROP

    rule.dropped_ports = set()
    return rule
