"""Floods whose packets are encoded beforehand, so that they start at once on a slow machine too."""

import contextlib
import dataclasses
import itertools
import random
import socket
import threading

from cookie_reference.packets import encode_packet
from support.kernel_host import get_family
from support.routed_host import FORGED_NETWORKS, SERVICE_ADDRESSES, make_forged_syn


def forge_syns(count, transform=lambda syn: syn):
    """Return (packet, destination) pairs of both address families."""
    targets = itertools.islice(itertools.cycle(zip(FORGED_NETWORKS, SERVICE_ADDRESSES)), count)
    return [(encode_packet(transform(make_forged_syn(network, address))), address)
            for network, address in targets]


def forge_segments(count, flags, payload=b""):
    return forge_syns(count, lambda syn: dataclasses.replace(
        syn, acknowledgement_number=random.getrandbits(32), flags=flags, mss=None, window_scale=None,
        has_sack=False, payload=payload))


def send_packets(testbed, packets):
    with contextlib.ExitStack() as exit_stack:
        senders = {address: exit_stack.enter_context(
            testbed.gateway.create_socket(get_family(address), socket.SOCK_RAW, socket.IPPROTO_RAW))
            for address in SERVICE_ADDRESSES}
        for packet, address in packets:
            senders[address].sendto(packet, (address, 0))


@contextlib.contextmanager
def repeat_packets(testbed, packets, interval_s=0):
    is_stopping = threading.Event()
    stream = itertools.takewhile(lambda _: not is_stopping.wait(interval_s), itertools.cycle(packets))
    thread = threading.Thread(target=send_packets, args=[testbed, stream])
    thread.start()
    try:
        yield
    finally:
        is_stopping.set()
        thread.join()
