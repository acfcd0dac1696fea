"""Compares what the router diverts to the filter with what comes back, so TCP cannot hide a lost frame."""

import collections
import contextlib
import socket
import time

from support.frames import ETH_P_ALL, SO_RCVBUFFORCE, strip_padding

ETHERNET_HEADER_SIZE = 14
TCP_FLAGS_OFFSET = 13
TCP_SYN = 0x02
RETURN_TIMEOUT_S = 10


class SessionCapture(contextlib.ExitStack):
    """Records every TCP packet but SYNs and SYN-ACKs on the router's `interfaces`."""

    def __init__(self, router, interfaces):
        super().__init__()
        self.diverted_packets, self._returned_packets = collections.Counter(), collections.Counter()
        self.diverted_counts_by_interface = collections.Counter()
        self._sockets = [self.enter_context(router.create_socket(socket.AF_PACKET, socket.SOCK_RAW))
                         for _ in interfaces]
        for capture, interface in zip(self._sockets, interfaces):
            capture.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 256 << 20)
            capture.setblocking(False)
            capture.bind((interface, ETH_P_ALL))

    def get_lost_sizes(self):
        """The IP lengths of the diverted packets that have not come back unchanged. Stop sending first."""
        deadline = time.monotonic() + RETURN_TIMEOUT_S
        while True:
            self._read_frames()
            lost_packets = self.diverted_packets - self._returned_packets
            if not lost_packets or time.monotonic() > deadline:
                return sorted(map(len, lost_packets.elements()))
            time.sleep(0.05)

    def _read_frames(self):
        for capture in self._sockets:
            with contextlib.suppress(BlockingIOError):
                while True:
                    self._record_frame(*capture.recvfrom(1 << 16))

    def _record_frame(self, frame, address):
        interface, ether_type, packet_type = address[:3]
        if ether_type not in (0x0800, 0x86dd):
            return
        packet = strip_padding(frame)[ETHERNET_HEADER_SIZE:]
        protocol, header_size = (packet[9], 20) if ether_type == 0x0800 else (packet[6], 40)
        if protocol != socket.IPPROTO_TCP or packet[header_size + TCP_FLAGS_OFFSET] & TCP_SYN:
            return
        if packet_type == socket.PACKET_OUTGOING:
            self.diverted_packets[packet] += 1
            self.diverted_counts_by_interface[interface] += 1
        elif packet_type == socket.PACKET_HOST:
            self._returned_packets[packet] += 1
