"""Clients on packet sockets, whose completed handshakes make their addresses proven sources."""

import collections
import contextlib
import os
import random
import socket
import struct
import time

from testbed import Testbed

FIRST_ADDRESS = 0xc612_0000  # kPlayerNetwork in programs.bpf.cpp
SERVICE_ADDRESS, SERVICE_PORT = socket.inet_aton("192.0.2.1"), 443
SYN, ACK = 0x02, 0x10
MSS_OPTION = bytes([2, 4, 5, 180])
ETH_P_IP = 0x0800
SO_RCVBUFFORCE = 33
# Like Windows, a player has two tries within 3 s.
TRY_COUNT = 2
RETRANSMISSION_TIMEOUT_S = 1


def compute_checksum(data: bytes) -> bytes:
    return (-int.from_bytes(data, "big") % 0xffff).to_bytes(2, "big")


def make_packet(source_index: int, port: int, flags: int, sequence: int, acknowledgement: int = 0) -> bytes:
    addresses = struct.pack("!I", FIRST_ADDRESS + source_index) + SERVICE_ADDRESS
    options = MSS_OPTION if flags == SYN else b""
    tcp_size = 20 + len(options)
    ip = struct.pack("!HHIBB", 0x4500, 20 + tcp_size, 0x4000, 64, socket.IPPROTO_TCP)
    tcp = struct.pack("!HHIIBBH", port, SERVICE_PORT, sequence, acknowledgement, tcp_size << 2, flags, 64240)
    pseudo_header = addresses + struct.pack("!HH", socket.IPPROTO_TCP, tcp_size)
    return b"".join([ip, compute_checksum(ip + addresses), addresses,
                     tcp, compute_checksum(pseudo_header + tcp + options), bytes(2), options])


class Players(contextlib.ExitStack):
    def __init__(self, testbed: Testbed) -> None:
        super().__init__()
        self._link_header = bytes.fromhex(testbed.filter_mac.replace(":", "") + f"020000000001{ETH_P_IP:04x}")
        self._socket = self.enter_context(testbed.generator.create_socket(socket.AF_PACKET, socket.SOCK_RAW))
        self._socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 32 << 20)
        self._socket.bind(("lab-link", ETH_P_IP))
        self._socket.setblocking(False)

    def connect_sources(self, source_indexes: list[int], rate: float) -> dict[int, int]:
        """Make one attempt from each source, open loop. Return the SYN count of each that completed."""
        start_s = time.monotonic()
        schedule = collections.deque(sorted(
            (start_s + position / rate + try_index * RETRANSMISSION_TIMEOUT_S, index)
            for position, index in enumerate(source_indexes) for try_index in range(TRY_COUNT)))
        syns = {index: make_packet(index, random.randrange(1024, 65536), SYN, random.getrandbits(32))
                for index in source_indexes}
        syn_counts: collections.Counter[int] = collections.Counter()
        completed: dict[int, int] = {}
        end_s = schedule[-1][0] + 0.1
        while len(completed) < len(syns) and (schedule or time.monotonic() < end_s):
            if schedule and schedule[0][0] <= time.monotonic():
                if (index := schedule.popleft()[1]) not in completed:
                    syn_counts[index] += 1
                    self._send_packet(syns[index])
            else:
                os.sched_yield()
            with contextlib.suppress(BlockingIOError):
                index = self._complete_handshake(self._socket.recv(2048))
                completed[index] = syn_counts[index]
        return completed

    def _send_packet(self, packet: bytes) -> None:
        with contextlib.suppress(OSError):  # a full ring loses the frame
            self._socket.sendto(self._link_header + packet, ("lab-flood", ETH_P_IP))

    def _complete_handshake(self, syn_ack: bytes) -> int:
        """Return the index of the source."""
        address, port, sequence, acknowledgement = struct.unpack_from("!I2xHII", syn_ack, 30)
        index = int(address) - FIRST_ADDRESS
        self._send_packet(make_packet(index, port, ACK, acknowledgement, (sequence + 1) % 2**32))
        return index
