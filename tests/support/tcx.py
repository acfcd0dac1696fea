"""Attaches, lists and detaches the tcx ingress programs of a lab device, with the bpf system call."""

import ctypes
import os
import platform
import socket
import struct

BPF_SYSTEM_CALL = {"x86_64": 321, "aarch64": 280}[platform.machine()]
BPF_PROG_LOAD, BPF_PROG_ATTACH, BPF_PROG_DETACH, BPF_PROG_QUERY = 5, 8, 9, 16
BPF_PROG_TYPE_SCHED_CLS, BPF_TCX_INGRESS, BPF_F_BEFORE = 3, 46, 8
ATTRIBUTES_SIZE = 64
MAX_PROGRAM_COUNT = 64
SKB_MARK_OFFSET = 8
TCX_NEXT, TCX_PASS = -1, 0

_libc = ctypes.CDLL(None, use_errno=True)


def call_bpf(command, attributes):
    buffer = ctypes.create_string_buffer(attributes, ATTRIBUTES_SIZE)  # Linux writes results to it
    if (result := _libc.syscall(BPF_SYSTEM_CALL, command, buffer, len(buffer))) < 0:
        raise OSError(ctypes.get_errno(), f"bpf command {command}: {os.strerror(ctypes.get_errno())}")
    return result


def list_ingress_programs(namespace, interface):
    """Return their ids, in order."""
    ids = (ctypes.c_uint32 * MAX_PROGRAM_COUNT)()
    with namespace.enter():
        call_bpf(BPF_PROG_QUERY, struct.pack("II8xQI", socket.if_nametoindex(interface), BPF_TCX_INGRESS,
                                             ctypes.addressof(ids), len(ids)))
    return [program_id for program_id in ids if program_id]


def detach_first_program(namespace, interface):
    with namespace.enter():
        call_bpf(BPF_PROG_DETACH, struct.pack("IIII", socket.if_nametoindex(interface), 0, BPF_TCX_INGRESS,
                                              BPF_F_BEFORE))


def attach_marking_program(namespace, interface, mark, verdict, is_first=False):
    """Attach an ingress program that sets each packet's mark and returns `verdict`."""
    instructions = [(0xb7, 0x02, 0, mark),  # r2 = mark
                    (0x63, 0x21, SKB_MARK_OFFSET, 0),  # skb->mark = r2
                    (0xb7, 0x00, 0, verdict),  # r0 = verdict
                    (0x95, 0x00, 0, 0)]  # exit
    code = ctypes.create_string_buffer(b"".join(struct.pack("BBhi", *fields) for fields in instructions))
    license_text = ctypes.create_string_buffer(b"MIT")
    descriptor = call_bpf(BPF_PROG_LOAD, struct.pack("IIQQ", BPF_PROG_TYPE_SCHED_CLS, len(instructions),
                                                     ctypes.addressof(code), ctypes.addressof(license_text)))
    try:
        with namespace.enter():
            call_bpf(BPF_PROG_ATTACH, struct.pack("IIII", socket.if_nametoindex(interface), descriptor,
                                                  BPF_TCX_INGRESS, BPF_F_BEFORE if is_first else 0))
    finally:
        os.close(descriptor)
