"""Clients that write their own IPv4 packets, to hold, forge and replay completions."""

import contextlib
import ctypes
import itertools
import math
import os
import queue
import random
import socket
import struct
import threading
import time
from collections import namedtuple

from harness.admin import parse_endpoint
from linux.network import GENERATOR_INTERFACE

from audit.deployments import RAW_CLIENT_ADDRESS
from support.kernel_host import SO_ATTACH_FILTER
from support.processes import NodeLauncher

SERVICE_ADDRESS, SERVICE_PORT = parse_endpoint(NodeLauncher.SERVICES[0])
ADDRESSES = socket.inet_aton(RAW_CLIENT_ADDRESS) + socket.inet_aton(SERVICE_ADDRESS)
SYN, RST, ACK = 0x02, 0x04, 0x10
WINDOWS_SYN_OPTIONS = bytes.fromhex("020405b4 01030308 01010402")
COOKIE_TAG_BITS = 27
COOKIE_WINDOW = 16384  # the keyring's default; Linux announces more
ETH_P_IP = 0x0800
SO_TIMESTAMP, SO_RCVBUFFORCE = 29, 33
TIMEVAL = struct.Struct("qq")
SOL_PACKET, PACKET_STATISTICS = 263, 6
# Classic BPF: load the destination address, compare it with RAW_CLIENT_ADDRESS, accept, reject.
CAPTURE_FILTER = [(0x20, 0, 0, 16), (0x15, 0, 1, int.from_bytes(ADDRESSES[:4], "big")), (0x06, 0, 0, 2048),
                  (0x06, 0, 0, 0)]
RETRANSMISSION_INTERVAL_S = 0.5
MAX_TRANSMISSIONS = 30
POLL_INTERVAL_S = 0.05

Segment = namedtuple("Segment", "port sequence acknowledgement flags payload window", defaults=[65535])


def compute_checksum(data):
    return struct.pack("!H", 0xffff - int.from_bytes(data + bytes(len(data) % 2), "big") % 0xffff)


def encode_segment(segment):
    options = WINDOWS_SYN_OPTIONS if segment.flags == SYN else b""
    tcp = struct.pack("!HHIIBBH4x", segment.port, SERVICE_PORT, segment.sequence % 2**32,
                      segment.acknowledgement % 2**32, (20 + len(options)) << 2, segment.flags,
                      segment.window)
    tcp += options + segment.payload
    tcp = tcp[:16] + compute_checksum(ADDRESSES + struct.pack("!HH", 6, len(tcp)) + tcp) + tcp[18:]
    header = struct.pack("!BxH4xBB", 0x45, 20 + len(tcp), 64, 6)
    return header + compute_checksum(header + ADDRESSES) + ADDRESSES + tcp


def decode_segment(packet):
    port, sequence, acknowledgement, offset, flags, window = struct.unpack_from("!HIIBBH", packet, 22)
    payload = packet[20 + (offset >> 4) * 4:int.from_bytes(packet[2:4], "big")]
    return Segment(port, sequence, acknowledgement, flags, payload, window)


class RawClients(contextlib.ExitStack):
    """Each run_* method is one probe on a new port. `old_issuer` is a filter that keeps the first keyring."""

    def __init__(self, record, old_issuer):
        super().__init__()
        self._record = record
        self._old_issuer = parse_endpoint(old_issuer.tunnel)
        self._ports = itertools.count(1024)
        self._queues = {}
        self.max_receive_delay_s = 0
        self._dispatched_time = 0  # every reply that arrived before this Unix time is in its queue
        self._sender = self.enter_context(socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW))
        self._receiver = self.enter_context(socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM))
        self._receiver.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 32 << 20)
        self._receiver.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMP, 1)
        code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *item) for item in CAPTURE_FILTER))
        self._receiver.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER,
                                  struct.pack("HP", len(CAPTURE_FILTER), ctypes.addressof(code)))
        self._receiver.bind((GENERATOR_INTERFACE, ETH_P_IP))
        self._receiver.settimeout(POLL_INTERVAL_S)
        self._stop_event = threading.Event()
        thread = threading.Thread(target=self._receive_packets)
        thread.start()
        self.callback(thread.join)
        self.callback(self._stop_event.set)

    def count_receive_drops(self):
        return struct.unpack("II", self._receiver.getsockopt(SOL_PACKET, PACKET_STATISTICS, 8))[1]

    def run_held_probe(self, hold_s):
        with self._record.add_entry("held", hold_s=hold_s) as entry:
            completion = self._request_cookie(entry)
            time.sleep(hold_s)
            entry.extra_syn_ack_count = self._queues[completion.port].qsize() + 1 - entry.syn_count
            self._send_completion(entry, completion)

    def run_replay_probe(self, delay_s):
        with self._record.add_entry("held", hold_s=0, extra_syn_ack_count=0) as entry:
            completion = self._request_cookie(entry)
            self._send_completion(entry, completion)
        time.sleep(delay_s)
        self._reset_connection(completion)
        time.sleep(RETRANSMISSION_INTERVAL_S)
        self._queues[completion.port] = queue.SimpleQueue()
        # Another payload tells a second connection's echo from a late retransmission of the first one's.
        with self._record.add_entry("replay") as replay:
            self._send_completion(replay, completion._replace(payload=os.urandom(16)), max_transmissions=3)

    def run_early_segment_probe(self):
        """Send a later segment of the first flight, as if the completion were lost, then the completion."""
        with self._record.add_entry("early_segment", offset=random.randrange(16, 16_000)) as entry:
            completion = self._request_cookie(entry)
            for _ in range(2):  # a repeated segment has the larger search budget
                self._send_segment(completion._replace(sequence=completion.sequence + entry.offset))
            time.sleep(RETRANSMISSION_INTERVAL_S)
            self._send_completion(entry, completion)

    def run_dead_session_probe(self):
        """Retransmit a segment of a session that no server has."""
        with self._record.add_entry("dead_session") as entry:
            segment = Segment(self._allocate_port(), random.getrandbits(32), random.getrandbits(32), ACK,
                              os.urandom(16))
            self._send_completion(entry, segment)

    def run_forgery_probe(self):
        """Send a genuine completion with each single bit of the tag or the sequence number inverted."""
        with self._record.add_entry("forgery") as entry:
            genuine = self._request_cookie(entry)
            forgeries = [genuine._replace(acknowledgement=((genuine.acknowledgement - 1) ^ 1 << bit) + 1)
                         for bit in range(COOKIE_TAG_BITS)]
            forgeries += [genuine._replace(sequence=genuine.sequence ^ 1 << bit) for bit in range(32)]
            forgeries.append(genuine._replace(port=self._allocate_port()))
            for forgery in forgeries:
                self._send_segment(forgery)
            entry.sent_count = len(forgeries)
            entry.accepted_count = sum(self._wait_for_segment(port, lambda reply: reply.payload) is not None
                                       for port in (genuine.port, forgeries[-1].port))

    def run_old_secret_probe(self):
        with self._record.add_entry("old_secret") as entry:
            syn = self._make_syn()
            with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as tunnel:
                tunnel.settimeout(MAX_TRANSMISSIONS * RETRANSMISSION_INTERVAL_S)
                tunnel.sendto(encode_segment(syn), self._old_issuer)
                completion = self._make_completion(decode_segment(tunnel.recv(2048)))
            self._send_completion(entry, completion)

    def _allocate_port(self):
        port = next(self._ports)
        self._queues[port] = queue.SimpleQueue()
        return port

    def _make_syn(self):
        return Segment(self._allocate_port(), random.getrandbits(32), 0, SYN, b"")

    @staticmethod
    def _make_completion(syn_ack):
        return Segment(syn_ack.port, syn_ack.acknowledgement, syn_ack.sequence + 1, ACK, os.urandom(16))

    def _request_cookie(self, entry):
        """Try a new port if Linux answers, as it does without a filter until its half-open queue fills."""
        syn, entry.syn_count = self._make_syn(), 0
        for _ in range(MAX_TRANSMISSIONS):
            self._send_segment(syn)
            entry.syn_count += 1
            syn_ack = self._wait_for_segment(syn.port, lambda reply: reply.flags & SYN)
            if syn_ack and syn_ack.window == COOKIE_WINDOW:
                return self._make_completion(syn_ack)
            if syn_ack:
                self._send_segment(Segment(syn.port, syn_ack.acknowledgement, 0, RST, b""))
                time.sleep(RETRANSMISSION_INTERVAL_S)
                syn, entry.syn_count = self._make_syn(), 0
        raise TimeoutError(f"no cookie for port {syn.port} after {MAX_TRANSMISSIONS} SYNs")

    def _send_completion(self, entry, completion, max_transmissions=MAX_TRANSMISSIONS):
        entry.sent_s, entry.sent, entry.received = self._record.get_time_s(), completion.payload.hex(), None
        for _ in range(max_transmissions):
            self._send_segment(completion)
            reply = self._wait_for_segment(completion.port, lambda reply: reply.payload or reply.flags & RST)
            if reply:
                entry.received = "reset" if reply.flags & RST else reply.payload.hex()
                break
        self._reset_connection(completion)

    def _reset_connection(self, completion):
        """A reset leaves no TIME_WAIT state, so only the replay set can refuse a replay."""
        next_sequence = completion.sequence + len(completion.payload)
        self._send_segment(Segment(completion.port, next_sequence, 0, RST, b""))

    def _send_segment(self, segment):
        self._sender.sendto(encode_segment(segment), (SERVICE_ADDRESS, 0))

    def _wait_for_segment(self, port, predicate):
        """The timeout applies to a reply's arrival, so a reader that is behind cannot hide one."""
        deadline = time.time() + RETRANSMISSION_INTERVAL_S
        while self._dispatched_time < deadline or not self._queues[port].empty():
            with contextlib.suppress(queue.Empty):
                segment = self._queues[port].get(timeout=max(POLL_INTERVAL_S, deadline - time.time()))
                if predicate(segment):
                    return segment
        return None

    def _receive_packets(self):
        try:
            while not self._stop_event.is_set():
                self._dispatched_time = self._dispatch_packet()
        finally:
            self._dispatched_time = math.inf

    def _dispatch_packet(self):
        """Return the packet's arrival time or, if none arrived, the start of the wait."""
        start_time = time.time()
        try:
            packet, [(_, _, timeval)], _, _ = self._receiver.recvmsg(2048, socket.CMSG_LEN(TIMEVAL.size))
        except TimeoutError:
            return start_time
        seconds, microseconds = TIMEVAL.unpack(timeval)
        arrival_time = seconds + microseconds / 1e6
        self.max_receive_delay_s = max(self.max_receive_delay_s, time.time() - arrival_time)
        if packet[9] == socket.IPPROTO_TCP and (segment := decode_segment(packet)).port in self._queues:
            self._queues[segment.port].put(segment)
        return arrival_time
