"""Controls where and when the kernel polls the receive queues of a lab veth. Polling needs Linux 6.17."""

import errno
import os
import socket
import struct

from harness.namespace import Namespace
from linux.placement import write_device_files

_NETLINK_GENERIC = 16
_REQUEST, _ACKNOWLEDGE, _DUMP = 0x1, 0x4, 0x300
_MESSAGE_ERROR, _MESSAGE_DONE = 2, 3
_CONTROL_FAMILY, _GET_FAMILY, _FAMILY_ID, _FAMILY_NAME = 0x10, 3, 1, 2
_NAPI_GET, _NAPI_SET = 11, 14
_NAPI_INTERFACE_INDEX, _NAPI_ID, _NAPI_THREAD_ID, _NAPI_THREADED = 1, 2, 4, 8
_NAPI_DEFER_HARD_IRQS, _NAPI_GRO_FLUSH_TIMEOUT = 5, 6
_THREADED_ENABLED, _THREADED_BUSY_POLL = 1, 2

Attributes = dict[int, bytes]


def _parse_attributes(data: bytes) -> Attributes:
    attributes = {}
    while data:
        size, kind = struct.unpack_from("HH", data)
        attributes[kind] = data[4:size]
        data = data[size + -size % 4:]
    return attributes


def _send_request(channel: socket.socket, family: int, command: int, attributes: Attributes,
                  flags: int = _ACKNOWLEDGE) -> list[Attributes]:
    body = struct.pack("BBxx", command, 1)
    for kind, value in attributes.items():
        body += struct.pack("HH", 4 + len(value), kind) + value + bytes(-len(value) % 4)
    channel.send(struct.pack("IHH8x", 16 + len(body), family, _REQUEST | flags) + body)
    replies: list[Attributes] = []
    while True:
        data = channel.recv(65536)
        while data:
            size, kind = struct.unpack_from("IH", data)
            if kind in (_MESSAGE_ERROR, _MESSAGE_DONE):
                if error := -struct.unpack_from("i", data, 16)[0]:
                    raise OSError(error, f"generic netlink command {command}: {os.strerror(error)}")
                return replies
            replies.append(_parse_attributes(data[20:size]))
            data = data[size:]


def _configure_napis(namespace: Namespace, interface: str, settings: dict[int, int]) -> list[Attributes]:
    """Apply `settings` to each NAPI instance of `interface`, and return the instances' attributes."""
    values = {kind: struct.pack("I", value) for kind, value in settings.items()}
    with namespace.enter(), socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, _NETLINK_GENERIC) as channel:
        [reply] = _send_request(channel, _CONTROL_FAMILY, _GET_FAMILY, {_FAMILY_NAME: b"netdev\0"})
        [family] = struct.unpack("H", reply[_FAMILY_ID])
        selector = {_NAPI_INTERFACE_INDEX: struct.pack("I", socket.if_nametoindex(interface))}
        for napi in _send_request(channel, family, _NAPI_GET, selector, _DUMP) if settings else ():
            _send_request(channel, family, _NAPI_SET, {_NAPI_ID: napi[_NAPI_ID]} | values)
        return _send_request(channel, family, _NAPI_GET, selector, _DUMP)


def start_polling_threads(namespace: Namespace, interface: str) -> tuple[list[int], bool]:
    """Give each NAPI instance a thread that ends with `interface` and that no sender has to wake.

    Return the thread ids, and whether they busy-poll. Without kernel support for that, a timer wakes them.
    """
    is_busy_polling = True
    try:
        napis = _configure_napis(namespace, interface, {_NAPI_THREADED: _THREADED_BUSY_POLL})
    except OSError as error:
        if error.errno != errno.ERANGE:
            raise
        is_busy_polling = False
        napis = _configure_napis(namespace, interface, {_NAPI_THREADED: _THREADED_ENABLED,
                                                        _NAPI_DEFER_HARD_IRQS: 1000,
                                                        _NAPI_GRO_FLUSH_TIMEOUT: 10_000})
    return [struct.unpack("I", napi[_NAPI_THREAD_ID])[0] for napi in napis], is_busy_polling


def start_receive_threads(namespace: Namespace, interface: str) -> list[int]:
    """Give each NAPI instance a thread that runs only while frames wait, and return the thread ids."""
    write_device_files(namespace, interface, {"threaded": 1})
    napis = _configure_napis(namespace, interface, {})
    return [struct.unpack("I", napi[_NAPI_THREAD_ID])[0] for napi in napis]


def defer_polling(namespace: Namespace, interface: str, interval_ns: int) -> None:
    """Under load, process the frames of `interface` in one batch per `interval_ns`, instead of one by one."""
    _configure_napis(namespace, interface, {_NAPI_DEFER_HARD_IRQS: 2, _NAPI_GRO_FLUSH_TIMEOUT: interval_ns})
