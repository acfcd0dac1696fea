"""Runs syntick-dpdk on virtual devices, for which it uses neither PCI nor hugepages."""

import contextlib

from harness.daemons import format_service_flags
from harness.host import BIN_DIRECTORY, get_own_loopback_address
from support.memif import MemifServer
from support.processes import NodeLauncher
from support.waiting import TIMEOUT_S, wait_until

SYNTICK_DPDK = BIN_DIRECTORY / "syntick-dpdk"
TAP_INTERFACE = "lab-tap"
FILTER_MAC, ROUTER_MAC = "02:00:00:00:00:01", "02:00:00:00:00:fe"
RING_SIZE = 512
PORT_INTERFACE = "port0"
# A packet socket comes before this hook, so DPDK alone gets the veth's frames, as it would a card's.
DROP_RULES = (f"table netdev port {{ chain ingress {{ type filter hook ingress device {PORT_INTERFACE} "
              "priority 0; policy drop; }; }\n")


def format_veth_port(interface):
    return f"net_af_packet0,iface={interface},framecnt=2048"


def format_memif_port(socket_path, ring_size=RING_SIZE):
    return (f"net_memif0,role=client,socket={socket_path},socket-abstract=no,mac={FILTER_MAC},"
            f"rsize={ring_size.bit_length() - 1},zero-copy=yes")


def make_frame(packet, tags=b"", is_returned=False):
    """Frame an IP packet as the router sends it, or as the filter returns it."""
    packet = bytes(packet)
    addresses = "".join([FILTER_MAC, ROUTER_MAC][::-1 if is_returned else 1]).replace(":", "")
    return bytes.fromhex(addresses) + tags + (b"\x08\x00" if packet[0] >> 4 == 4 else b"\x86\xdd") + packet


class MemifRouter(contextlib.ExitStack):
    def __init__(self, nodes, keyring_path, socket_path):
        super().__init__()
        self._nodes, self._keyring_path, self._socket_path = nodes, keyring_path, socket_path
        self.server = self.enter_context(contextlib.closing(MemifServer(socket_path, TIMEOUT_S)))
        self.callback(nodes.stop_nodes)

    def make_command(self, *arguments, services=NodeLauncher.SERVICES, ring_size=RING_SIZE):
        return [SYNTICK_DPDK, "filter", "--keyring", self._keyring_path, "--ring-size", ring_size,
                "--admin-listen", f"{get_own_loopback_address()}:0",
                "--dpdk-port", format_memif_port(self._socket_path, ring_size),
                *format_service_flags(services), *arguments]

    def start_filter(self, *arguments, wait_for_ready=True, **options):
        node = self._nodes.start_command(*self.make_command(*arguments, **options), wait_for_ready=False)
        self.server.accept_client()
        if wait_for_ready:
            node.wait_until_ready()
        return node

    def send_frames(self, queue_index, frames):
        self.server.rings_to_client[queue_index].write_frames(frames)

    def receive_frames(self, queue_index, is_complete):
        """Return the queue's frames, once `is_complete` accepts their list."""
        frames = []

        def read_frames():
            frames.extend(self.server.rings_from_client[queue_index].read_frames())
            return is_complete(frames)

        wait_until(read_frames, f"the frames of queue {queue_index}")
        return frames

    def exchange_frames(self, queue_index, frames):
        """For frames that each cause one."""
        self.send_frames(queue_index, frames)
        return self.receive_frames(queue_index, lambda received: len(received) >= len(frames))
