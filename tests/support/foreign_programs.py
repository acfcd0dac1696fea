"""BPF programs that stand for another product's, on the lab's devices. Each ends with its device."""

import ctypes
import os
import pathlib
import re
import socket
import struct

PROGRAM_TYPE_TC, PROGRAM_TYPE_XDP = 3, 6
XDP_FLAGS = {"xdpgeneric": 2, "xdp": 4}
XDP_DROP, XDP_PASS = 1, 2
TCX_INGRESS, TCX_EGRESS, ATTACH_BEFORE = 46, 47, 8
TCX_NEXT, TCX_PASS, TCX_DROP = -1, 0, 2
MAX_TCX_PROGRAM_COUNT = 64
SKB_MARK_OFFSET = 8
MAP_NAME_OFFSET = 24  # in struct bpf_map_info

libbpf = ctypes.CDLL("libbpf.so.1")


def load_program(program_type, verdict, instructions=()):
    """Return the open program "foreign", which runs `instructions` and returns `verdict`."""
    instructions = [*instructions, (0xb7, 0x00, 0, verdict), (0x95, 0x00, 0, 0)]  # r0 = verdict; exit
    code = b"".join(struct.pack("<BBhi", *fields) for fields in instructions)
    return open(libbpf.bpf_prog_load(program_type, b"foreign", b"MIT", code,
                                     ctypes.c_size_t(len(instructions)), None), "rb")


def attach_xdp_program(namespace, interface, mode="xdp", verdict=XDP_PASS):
    """On older kernels, a veth's XDP_TX wakes only a peer that has a program."""
    with namespace.enter(), load_program(PROGRAM_TYPE_XDP, verdict) as program:
        index = socket.if_nametoindex(interface)
        assert libbpf.bpf_xdp_attach(index, program.fileno(), XDP_FLAGS[mode], None) == 0


def attach_marking_program(namespace, interface, mark, verdict, is_first=False):
    """A tcx ingress program that sets each packet's mark."""
    instructions = [(0xb7, 0x02, 0, mark), (0x63, 0x21, SKB_MARK_OFFSET, 0)]  # r2 = mark; skb->mark = r2
    attach_tcx_program(namespace, interface, instructions, verdict, is_first)


def attach_tcx_program(namespace, interface, instructions, verdict=TCX_NEXT, is_first=False):
    with namespace.enter(), load_program(PROGRAM_TYPE_TC, verdict, instructions) as program:
        assert libbpf.bpf_prog_attach(program.fileno(), socket.if_nametoindex(interface), TCX_INGRESS,
                                      ATTACH_BEFORE if is_first else 0) == 0


def list_tcx_programs(namespace, interface, hook=TCX_INGRESS):
    """Return the ids of the programs at `hook`, in order."""
    ids, count = (ctypes.c_uint32 * MAX_TCX_PROGRAM_COUNT)(), ctypes.c_uint32(MAX_TCX_PROGRAM_COUNT)
    with namespace.enter():
        index = socket.if_nametoindex(interface)
        assert libbpf.bpf_prog_query(index, hook, 0, None, ids, ctypes.byref(count)) == 0
    return ids[:count.value]


def detach_tcx_programs(namespace, interface):
    for program_id in list_tcx_programs(namespace, interface):
        with namespace.enter(), open(libbpf.bpf_prog_get_fd_by_id(program_id), "rb") as program:
            index = socket.if_nametoindex(interface)
            assert libbpf.bpf_prog_detach2(program.fileno(), index, TCX_INGRESS) == 0


def open_map(process_id, name):
    for path in pathlib.Path(f"/proc/{process_id}/fdinfo").iterdir():
        if match := re.search(r"map_id:\s*(\d+)", path.read_text()):
            descriptor = libbpf.bpf_map_get_fd_by_id(int(match[1]))
            info = ctypes.create_string_buffer(MAP_NAME_OFFSET + 16)
            libbpf.bpf_obj_get_info_by_fd(descriptor, info, ctypes.byref(ctypes.c_uint32(len(info))))
            if info.raw[MAP_NAME_OFFSET:].rstrip(b"\0") == name:
                return descriptor
            os.close(descriptor)
    raise AssertionError(f"process {process_id} has no map {name}")
