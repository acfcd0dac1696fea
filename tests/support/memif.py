"""The server's side of a memif 2.0 link, which is the router of one syntick-dpdk process."""

import mmap
import socket
import struct

from support.waiting import wait_until

ACKNOWLEDGE, HELLO, INIT, ADD_REGION, ADD_RING, CONNECT, CONNECTED = range(1, 8)
MESSAGE_SIZE = 128
VERSION = 0x0200
FLAGS_OFFSET, HEAD_OFFSET, TAIL_OFFSET, DESCRIPTORS_OFFSET = 4, 6, 64, 128
MASK_INTERRUPT_FLAG = 1
DESCRIPTOR = struct.Struct("<HHIII")  # flags, region, length, offset, metadata


class Ring:
    """The client advances the head, and the server the tail."""

    def __init__(self, regions, region_index, offset, size):
        self.regions = regions
        self.memory = memoryview(regions[region_index])[offset:]
        self.indexes = self.memory[:DESCRIPTORS_OFFSET].cast("H")  # each access is one load or store
        self.size = size

    def count_entries(self):
        return (self.indexes[HEAD_OFFSET // 2] - self.indexes[TAIL_OFFSET // 2]) & 0xffff

    def get_descriptor_offset(self, index):
        return DESCRIPTORS_OFFSET + (self.indexes[TAIL_OFFSET // 2] + index) % self.size * DESCRIPTOR.size

    def advance_tail(self, count):
        self.indexes[TAIL_OFFSET // 2] = (self.indexes[TAIL_OFFSET // 2] + count) & 0xffff

    def write_frames(self, frames):
        """The client sees them all at once."""
        wait_until(lambda: self.count_entries() >= len(frames), f"{len(frames)} free buffers")
        for index, frame in enumerate(frames):
            position = self.get_descriptor_offset(index)
            _, region, capacity, offset, _ = DESCRIPTOR.unpack_from(self.memory, position)
            assert len(frame) <= capacity
            self.regions[region][offset:offset + len(frame)] = frame
            DESCRIPTOR.pack_into(self.memory, position, 0, region, len(frame), offset, 0)
        self.advance_tail(len(frames))

    def read_frames(self):
        descriptors = [DESCRIPTOR.unpack_from(self.memory, self.get_descriptor_offset(index))
                       for index in range(self.count_entries())]
        frames = [self.regions[region][offset:offset + size] for _, region, size, offset, _ in descriptors]
        self.advance_tail(len(frames))
        return frames


class MemifServer:
    def __init__(self, path, timeout_s):
        self.listener = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        self.listener.settimeout(timeout_s)
        self.listener.bind(str(path))
        self.listener.listen()
        self.connection = None
        self.rings_to_client = []
        self.rings_from_client = []

    def accept_client(self):
        self.connection, _ = self.listener.accept()
        self.connection.settimeout(self.listener.gettimeout())
        # A name, the range of versions, the highest region and ring indexes, and log2 of the ring size.
        self.send_message(HELLO, struct.pack("<32s5HB", b"test", VERSION, VERSION, 255, 63, 63, 14))
        regions = {}
        while True:
            message, descriptors, _, _ = socket.recv_fds(self.connection, MESSAGE_SIZE, 1)
            message_type, = struct.unpack_from("<H", message)
            if message_type == ADD_REGION:
                index, size = struct.unpack_from("<HQ", message, 2)
                regions[index] = mmap.mmap(descriptors[0], size)
            elif message_type == ADD_RING:
                is_from_client, _, region, offset, size_log2 = struct.unpack_from("<HHHIB", message, 2)
                rings = self.rings_from_client if is_from_client else self.rings_to_client
                rings.append(Ring(regions, region, offset, 1 << size_log2))
            for descriptor in descriptors:
                socket.close(descriptor)
            if message_type == CONNECT:
                break
            self.send_message(ACKNOWLEDGE)
        for ring in self.rings_from_client:
            ring.indexes[FLAGS_OFFSET // 2] = MASK_INTERRUPT_FLAG
        self.send_message(CONNECTED)

    def send_message(self, message_type, body=b""):
        self.connection.send((struct.pack("<H", message_type) + body).ljust(MESSAGE_SIZE, b"\0"))

    def close(self):
        self.listener.close()
        if self.connection is not None:
            self.connection.close()
