"""A full CPU backlog may drop a frame on arrival, but no completion that admission has validated."""

import contextlib
import dataclasses
import ipaddress
import os
import pathlib
import socket
import struct
import threading

import pytest

from cookie_reference.packets import ACK, Segment, encode_packet
from harness.host import raise_file_limit
from linux.placement import set_receive_cpus
from support.kernel_host import INTERFACE, SERVICE_PORT
from support.routed_host import FORGED_NETWORKS, SERVICE_ADDRESSES, STATEFUL_FIREWALL, load_ruleset
from support.waiting import TIMEOUT_S, wait_until

# A full backlog would drop the frames of any other test on its CPU.
pytestmark = [pytest.mark.root, pytest.mark.slow, pytest.mark.exclusive]

FILLER_TYPE = 0x88b5  # the EtherType for local experiments
SO_SNDBUFFORCE = 32
MAX_CLIENT_COUNT = 8192
NAT_CHAIN = "\ntable inet nat { chain prerouting { type nat hook prerouting priority dstnat; }; }"


@pytest.fixture(scope="module")
def capacity():
    """Only the host's own network namespace has this setting."""
    return int(pathlib.Path("/proc/sys/net/core/netdev_max_backlog").read_text())


def make_completion(link, index):
    """Returns the frame that completes a new handshake."""
    address = ipaddress.ip_address(SERVICE_ADDRESSES[index % 2])
    syn = Segment(FORGED_NETWORKS[index % 2][1 + index], address, 20000, SERVICE_PORT, index, mss=1440)
    link.socket.send(link.make_frame(encode_packet(syn)))
    while True:
        header = link.socket.recv(2048)[14 + (20 if syn.is_ipv4 else 40):].ljust(12)
        _, port, cookie, acknowledgement = struct.unpack_from("!HHII", header)
        if (port, acknowledgement) == (syn.source_port, index + 1):
            completion = dataclasses.replace(syn, flags=ACK, mss=None, sequence_number=index + 1,
                                             acknowledgement_number=(cookie + 1) % 2**32)
            return link.make_frame(encode_packet(completion))


def accept_connections(listener, connections):
    with contextlib.suppress(OSError):
        while True:
            connections.append(listener.accept()[0])


@pytest.mark.parametrize("ruleset, stays_full", [
    ("", True), (STATEFUL_FIREWALL, True), (STATEFUL_FIREWALL, False), (STATEFUL_FIREWALL + NAT_CHAIN, False),
], ids=["overload", "overload_with_firewall", "burst_with_firewall", "burst_with_nat"])
def test_every_valid_completion_is_opened_and_recorded(capacity, host, ruleset, stays_full):
    """The completions queue behind slow frames. Their copies, or more such frames, fill the backlog."""
    raise_file_limit()
    load_ruleset(host.server, ruleset)
    host.server.set_sysctl("net.core.somaxconn", MAX_CLIENT_COUNT)
    connections = []
    host.callback(lambda: [connection.close() for connection in connections])
    listener = host.create_listener(backlog=MAX_CLIENT_COUNT)
    threading.Thread(target=accept_connections, args=[listener, connections], daemon=True).start()
    node = host.start_server()
    link = host.open_link()
    link.socket.settimeout(TIMEOUT_S)
    completions = [make_completion(link, index) for index in range(min(capacity // 2, MAX_CLIENT_COUNT))]

    cpus = sorted(os.sched_getaffinity(0))
    set_receive_cpus(host.server, INTERFACE, cpus[-1:])
    host.delay_ingress(FILLER_TYPE, capture_count=1)
    os.sched_setaffinity(0, cpus[:1])
    host.callback(os.sched_setaffinity, 0, cpus)
    link.socket.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, 1 << 28)  # queued frames count against it
    filler = completions[0][:12] + FILLER_TYPE.to_bytes(2) + bytes(50)
    for frame in [filler] * (capacity // 4) + completions + [filler] * (2 * capacity * stays_full):
        with contextlib.suppress(OSError):  # ENOBUFS
            link.socket.send(frame)
    # Its handshake is behind those frames. A FIN could overtake its opening, and be validated too.
    host.enter_context(host.connect())

    def has_recorded_all():
        counters = node.get_counters()
        return counters["connections_accepted"] == len(connections) == counters["completions"]["valid"]

    wait_until(has_recorded_all, "a connection and a record for each completion")
    assert len(connections) > len(completions) // 2
